# `max_bucket` over `rare_terms` got a 500

Found by an independent model's test of queries, and by another of tenants and limits.

- **Symptom:** `max_bucket` and `min_bucket` over `rare_terms` failed with an internal error.
- **Cause:** `rare_terms` shared its response layout with single-bucket aggregations, so the source of the keys was not found.
- **Fix:** it has a layout of its own.
- **Test:** tests/reproductions/max_bucket_over_rare_terms_returns_500.py, tests/reproductions/max_bucket_over_rare_terms_fails.py
