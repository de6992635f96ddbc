# Writes are lost if heads are replaced under a running indexer (open)

- **Found by** a review of the restore procedure.
- **Symptom.** Older heads are put back while an indexer runs without a pause. The writes that it acknowledges until its next commit are lost.
- **Cause.** An acknowledgement needs only a log upload, and the replaced head does not name that stream.
- **Considered, and not built.** Replaying streams that no head names: their records continue sequence numbers and replace rows that the older head lacks.
  Reading the heads beside each upload: it adds a GET per written shard and slot, and stops all writes in an outage of `meta/`, which
  `meta_store_outage_blocks_log.py` forbids. It would not cover a replacement of the log objects either.
- **Test.** `objects_replaced_under_running_indexer.py`, an expected failure.
