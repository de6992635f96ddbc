# A long bulk failed if its owner died near its deadline

Found by an independent model's test of the fixes of the write path.

- **Symptom:** the owner was killed 7.3 s into a bulk, which got 503 only 1.2 s later, partly applied.
- **Cause:** the router asked for progress only 1 s before the deadline.
- **Fix:** from 3 s on it asks every second. An earlier answer would extend a write in a store outage past its 9 s.
- **Cost:** one small RPC a second for each batch that takes over 3 s.
- **Test:** tests/reproductions/long_bulk_fails_in_failover.py
- **Changed test.** Since [interleaved updates](interleaved-updates-never-finish.md) of up to 64 MiB fit one record, the script's bulk ended before the kill. It now cycles through 80 documents instead of 10, and still gets 503 without this fix.
