# A search's timeout left out the waits for the catalog and for a searcher

- **Found by** an independent model's test of reads.
- **Symptom.** `timeout=300ms` took 2.5 to 8 s during the catalog's failover, without a searcher, and in a scroll's first request.
- **Cause.** Only the root applied the timeout.
- **Fix.** The receiving node ends those waits 0.7 s after the timeout, and stops retrying at the timeout. The 0.7 s let a root name its own cause, and let a scroll with a short timeout wait for its commit.
- **Cost.** A scroll or a streamed search whose commit takes 0.7 s longer than its timeout now gets 503.
- **Not covered.** The check of an API key precedes parsing, and may wait 8 s for the catalog. Each search of an `_msearch` starts its own timeout.
- **Tests.** `tests/reproductions/timeout_omits_catalog_and_searcher_waits.py`, `timeout_covers_the_wait_for_a_searcher`.
