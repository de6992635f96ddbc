# A stream whose objects were all missing was replayed as empty

- **Found by** an independent model's test of the fixes for missing objects.
- **Symptom.** A killed cluster's bucket without `log-*` passed `verify`, and opened green with 100 of 200 acknowledged documents.
- **Cause.** A head could name a stream before its first upload, so an empty listing was no error.
- **Fix.** An indexer confirms one empty slot before its first claim, so every head has a replay position above 0, and that proves a slot.
  A replay from such a position needs a data slot, or the fence above slot 16 that a sweep leaves. It checks that before it fences, so no
  fence occupies a slot that is restored later. The error says how to give the log up: by creating that fence.
- **Rejected.** The highest confirmed slot in the head needs a new format. It would only refuse a log that is older than its head, which lacks no write before that commit.
- **Older heads** with a position above 0 are checked too. That is wrong only if an earlier release died between its first record and its first
  successful upload, having swapped a head meanwhile. The operator then gets the error, and creating the fence loses nothing.
- **Limit.** Nothing shows that only a stream's newest slots are missing, since no later object records them.
- **Cost,** by design: one more PUT per stream, beside the head's read. An indexer whose log uploads fail claims no shard. No format changed.
- **Tests.** `missing_log_replays_as_empty.py`, and `lost_log_blocks_its_shards_until_it_is_restored_or_given_up` in `dunlin-indexer`.
