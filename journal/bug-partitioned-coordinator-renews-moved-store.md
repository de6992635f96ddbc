# A partitioned coordinator and indexer write to a moved store (open)

- **Found by** a model's reading of 37cd819, and an independent model's script.
- **Symptom.** Both nodes kept running, against the manual, while a store was moved. 780 writes that they acknowledged were lost, in one run.
- **Cause**, from the code: the indexer takes its coordinator's renewal in the old copy as evidence that the store has not moved.
- **No fix was tried.** Undoing 3e98cb8 should prevent it. A 3 s stall during another store's outage would then stop all writes, with no mistake by an operator.
- **Test.** `partitioned_coordinator_renews_moved_store.py`, expected to fail.
