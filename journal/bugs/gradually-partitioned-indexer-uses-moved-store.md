# An indexer that lost its stores one after the other wrote to the old copy of a moved store

- **Found by** an independent model's test of [the fix for a stall beside an outage](stall-beside-store-outage-stops-writes.md).
- **Symptom.** An indexer was partitioned from one store, and 15 s later from that of `meta/`, which was then moved. Once it reached the old copy again, it acknowledged 984 writes that were lost.
- **Cause.** If every other store was already unreachable, an interruption of the record's store required no evidence that the cluster still used it.
- **Fix.** The indexer then waits for a check or for a new write of the leader record. A move stops the coordinators, so the old copy gets none.
- **Cost.** In that state, writes resume one renewal later, by design about 1 s, and only if a coordinator runs.
- **Limit,** from the code. A coordinator that is also left running on the old copy renews the record. The two then form a second cluster that shares a store, which is not detected. [A later fix](partitioned-coordinator-renews-moved-store.md) covers a partition of over 6 s.
- **Tests.** `gradually_partitioned_indexer_uses_moved_store.py`, and `renewal_restores_the_record_store_while_the_other_is_down_except_after_a_pause` in `dunlin-store`.
