# A partitioned coordinator and indexer wrote to a moved store

- **Found by** a model's reading of 37cd819, and an independent model's script.
- **Symptom.** Both nodes kept running, against the manual, while a store was moved. 780 writes that they acknowledged were lost, in one run.
- **Cause.** The indexer took its coordinator's renewal in the old copy as evidence that the store had not moved, however long both had been partitioned from it.
- **Fix.** A renewal suffices only if some store responded within 6 s. After a longer outage, another store must answer the check of the generations.
  A move takes a copy, an election timeout of 2.5 s and an indexer's start. The script's partition lasts 10 to 13 s.
- **Cost.** While every other store is down, an outage of over 6 s of the store with `meta/` stops writes until one of the others returns:
  `long_stall_beside_store_outage_stops_writes.py`, an expected failure.
- **Limit,** from the code. An indexer that reaches only the old copy, and loses it for under 6 s or not at all, does not notice the move. Copying leaves no trace in the original,
  so preventing that would stop writes in every outage of the other stores.
- **Rejected** without a run: a marker that keeps a cluster from starting on the copy. It would also block a correct move after the nodes were killed.
- **Tests.** `partitioned_coordinator_renews_moved_store.py`, and `renewal_does_not_restore_the_record_store_after_a_long_outage` in `dunlin-store`.
  The script had passed in some runs, when the indexer reached the shared store between two nftables commands. With one transaction it failed 3 of 3 runs before the fix.
- **Remaining case,** which [`dunlin retire`](../store-retirement.md) prevents. In `uninterrupted_indexer_uses_moved_store.py`, by an independent model, 744 and 756 acknowledged writes were lost, and about as many under 0.3.0.
