# Updates of API keys starved their invalidation

Found by an independent model's test of the fixes of the write path. A fix had caused it, and it was never released.

- **Symptom:** under 50 updates a second, an invalidation got 409, and the keys kept working.
- **Cause:** its one transaction was conditional on every key's old value.
- **Fix:** an invalidation is unconditional, which also halves its message. An update stays conditional, so it cannot revive a key.
- **Test:** tests/reproductions/key_updates_starve_invalidation.py
