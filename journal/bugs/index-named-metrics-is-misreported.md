# An index named `metrics` always seemed to exist

- **Found by** an independent model's test of the fixes.
- **Symptom.** `indices.exists(index="metrics")` was true before its creation, and `indices.get` returned Prometheus text.
- **Cause.** `/metrics` is also the path of the node's metrics, and that route took every `GET` and `HEAD`.
- **Fix.** `HEAD`, a request that accepts JSON first, and OpenSearch's clients reach the index. Any other `GET` stays a scrape, since probes and scripts send the same bytes.
- **Rejected.** Refusing the name would drop the lines of shippers that use it. Moving the endpoint would break every scraper.
- **Cost.** A health check with `HEAD /metrics` must use `GET` or `/_ready`.
- **Test.** `index_named_metrics_is_misreported.py`. Its first version sent a request identical to the harness's scrape, so it now uses the real clients.
