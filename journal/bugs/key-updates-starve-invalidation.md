# Updates of API keys starved their invalidation

Found by an independent model's test of the fixes of the write path. A fix had caused it, and it was never released.

- **Symptom:** under 50 updates a second, an invalidation got 409, and the keys kept working.
- **Cause:** its one transaction was conditional on every key's old value.
- **Fix:** after its 16 conditional attempts, an invalidation is written unconditionally. An update stays conditional, so it cannot revive a key.
- **Failed:** writing it unconditionally at once. That dropped a concurrent, acknowledged update from the listing, which
  `invalidates_keys_during_their_updates` caught. It can still happen in the last attempt, where the key is unusable either way.
- **Test:** tests/reproductions/key_updates_starve_invalidation.py
