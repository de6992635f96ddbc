# A store URL without a request so far had no credentials

Found by an independent model's test of the operator's tools.

- **Symptom:** while the token service was down, a node's first read from one of several `s3://` URLs got 503, although it held valid credentials.
- **Cause:** each URL had its own cache, filled by its first request.
- **Fix:** all `s3://` URLs share one cache, since the same `AWS_*` variables configure them.
- **Test:** tests/reproductions/credentials_outage_fails_unused_store_url.py
