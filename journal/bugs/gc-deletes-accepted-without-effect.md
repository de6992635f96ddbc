# `index.gc_deletes` was accepted without effect

Found by an independent model's test of requests that write or delete.

- **Symptom:** with `gc_deletes: 1h`, an older version replaced a deleted document after 70 s.
- **Cause:** the setting was stored, but tombstones last a constant 60 s.
- **Fix:** a longer value is refused as unsupported. Tombstones are held in memory and limit the rate of deletes, so one index's hour would cost its whole shard.
- **Test:** tests/reproductions/gc_deletes_accepted_without_effect.py.
