# A missing data object was reported as a missing document

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With its bundle deleted, `HEAD`, `GET` and `DELETE` of an acknowledged document, and a whole bulk, got 404. With any damage,
  an `_mget` also failed its documents of intact indexes on that shard.
- **Cause.** The store's `NotFound` reached the API. A get failed as a whole on its shard.
- **Fix.** On an indexer, a missing segment, manifest page or checkpoint is `Corrupt`. After that error, a get of several indexes is
  repeated for each index, and only the damaged one's documents fail.
- **Cost,** by design: a request that meets a corrupt segment waits for one ownership probe, as it did for a missing one.
- **Tests.** `tests/reproductions/missing_segment_answers_not_found.py`, and `missing_objects.rs` in `dunlin-indexer`.
