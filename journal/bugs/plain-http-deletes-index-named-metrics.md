# Plain HTTP reached the index named `metrics`

Found by an independent model's test of the operator's tools.

- **Symptom:** on a node that requires TLS, `DELETE /metrics` with credentials over plain HTTP deleted that index.
- **Cause:** the exemption for probes compared only the path.
- **Fix:** it applies to `GET` and `HEAD` only.
- **Test:** tests/reproductions/plain_http_deletes_index_named_metrics.py
