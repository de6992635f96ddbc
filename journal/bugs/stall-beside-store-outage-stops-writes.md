# A short stall stopped all writes while another store was down

- **Found by** an independent model's test of [the fix for outdated copies](outdated-copy-of-record-store-is-used.md), which had caused it.
- **Symptom.** With one of two stores down, a stall of 3 s of the other made every write get 429 until the first returned.
- **Cause.** After any interruption, the leader record's store waited for a check against another store.
- **Fix.** If every other store was already unreachable, [a renewal of the leader record](gradually-partitioned-indexer-uses-moved-store.md) suffices, unless the process itself was paused.
- **Open.** That misses a store that has hung for under 10 s: `stall_soon_after_store_hangs_stops_writes.py`, an expected failure.
- **Failed attempt,** reverted. Resuming as soon as the others became unreachable fixed that. An independent model's review then lost about 830 acknowledged writes
  through an indexer that was partitioned from both stores during a move: `partitioned_indexer_uses_moved_store.py`. To the indexer, the two cases differ only in their duration.
- **Rejected** without a run: accepting a renewal in the open case, or after a pause. One partition or pause of a machine with a coordinator and an indexer during a move would then lose writes.
- **Limit.** After a pause in that state the indexer still waits, since a time limit there has lost writes. `pause_beside_store_outage_stops_indexer.py` shows that, as an expected failure.
- **Cost.** An indexer that runs through a move of the record's store, and reaches no other store, does not notice the move. That already held without an interruption.
- **Tests.** `stall_beside_store_outage_stops_writes.py`, and `renewal_restores_the_record_store_while_the_other_is_down_except_after_a_pause` in `dunlin-store`.
