# A short stall stopped all writes while another store was down

- **Found by** an independent model's test of [the fix for outdated copies](outdated-copy-of-record-store-is-used.md), which had caused it.
- **Symptom.** With one of two stores down, a stall of 3 s of the other made every write get 429 until the first returned.
- **Cause.** After any interruption, the leader record's store waited for a check against another store.
- **Fix.** If every other store was already unreachable, [a renewal of the leader record](gradually-partitioned-indexer-uses-moved-store.md) suffices, unless the process itself was paused.
- **Two later bugs.** That missed a store that had hung for under 10 s, and any pause. The other stores now need only be unreachable at the renewal, and a pause counts as a stall if the whole silence is under 6 s,
  which is [too short for a move](partitioned-coordinator-renews-moved-store.md). Both scripts pass, and so do the six that move a store without `dunlin retire`.
- **Failed attempt,** reverted. Resuming as soon as the others became unreachable fixed that. An independent model's review then lost about 830 acknowledged writes
  through an indexer that was partitioned from both stores during a move: `partitioned_indexer_uses_moved_store.py`. To the indexer, the two cases differ only in their duration.
- **Open.** After a pause or an outage of over 6 s in that state, the indexer still waits: `long_stall_beside_store_outage_stops_writes.py`, an expected failure. In that script and in `partitioned_coordinator_renews_moved_store.py`,
  a coordinator and an indexer lose one store for good and the other for over 10 s, and then get the same answers from it. Resuming passes the first and loses writes in the second, so no rule of theirs passes both.
- **Cost.** An indexer that runs through a move of the record's store, and reaches no other store, does not notice the move. That already held without an interruption.
- **Tests.** `stall_beside_store_outage_stops_writes.py`, `pause_beside_store_outage_stops_indexer.py`, and `brief_interruption_ends_although_the_other_store_has_only_just_failed` in `dunlin-store`.
