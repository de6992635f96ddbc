# A search's timeout left out the waits for the catalog and for a searcher

- **Found by** an independent model's test of reads.
- **Symptom.** `timeout=300ms` took 2.5 to 8 s during the catalog's failover, without a searcher, and in a scroll's first request.
- **Cause.** Only the root applied the timeout.
- **Fix.** The receiving node ends those waits 0.7 s after the timeout, and stops retrying at the timeout. The 0.7 s let a root name its own cause, and let a scroll with a short timeout wait for its commit.
- **Cost.** A scroll or a streamed search whose commit takes 0.7 s longer than its timeout now gets 503.
- **Second fix.** The check of an API key precedes parsing, and waited 8 s for the catalog. Each search of an `_msearch` started its own timeout, so 112 with `500ms` took 8.4 s.
  Both now count from the request's arrival. After 0.3 s, a cached key's request may read its body, whose `timeout` then bounds the check that follows every body (`transport/key_checks.rs`).
- **Its cost.** A late search of a long `_msearch` can time out although it is fast.
- **Not covered.** The check of a key that the node has never seen obeys only the URL's `timeout`, and so does that of an `_msearch` or of a body over 64 KiB. The check after a search gets 1.3 s more.
- **Tests.** `tests/reproductions/timeout_omits_catalog_and_searcher_waits.py`, `timeout_omits_key_check.py`, `timeout_covers_the_wait_for_a_searcher`.
