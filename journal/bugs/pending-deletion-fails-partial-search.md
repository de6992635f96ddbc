# A stalled deletion failed partial searches

Found by an independent model's test of the fixes of the write path. A fix had caused it, and it was never released.

- **Symptom:** a wildcard search with `timeout=1s` and partial results got 503 after 8 s while one of its indexes was half deleted.
- **Cause:** the search waited for the deletion without regard to either option.
- **Fix:** the wait ends with the timeout, and a partial result lists that index's shards as failed.
- **Test:** tests/reproductions/pending_deletion_fails_partial_search.py
