# Writes were lost if heads were replaced under a running indexer

- **Found by** a review of the restore procedure.
- **Symptom.** Older heads were put back while an indexer ran. The writes that it acknowledged until its next commit were lost.
  An older head of a data shard also passed `verify`, or blocked its shard because its log had been truncated.
- **Cause.** The head was the only record of a shard's state and streams. A release also took any conflict for a successor's claim, so it truncated the log under a restored or damaged head.
- **Fix.** Every head is also stored under its swap count, a key that has no older version (`head_copy.rs`). A claim is copied before the first write, and a commit before the log is truncated.
  A takeover replaces an older head by the newest copy, and the log sweep counts that copy's streams. A release needs a head of a later epoch.
  `verify` reports a head that is older than its copy, or than the epoch of a data object.
- **Rejected.** Replaying streams that no head names: their records continue a state that the older head lacks. Reading the heads beside each upload: it stops all writes
  in an outage of `meta/`. One copy under a fixed key: a restore of the whole bucket replaces it too.
- **Failed attempt.** A commit at first waited for its copy. A [hot index](hot-index-refused-after-start.md) was then refused after its first 5 s in 14 of 36 simulated runs.
  With the copy in the background it was in none of 21, as without copies.
  An independent model's review then showed that garbage collection deleted the objects of a copy whose successor stalled. Its waits now stop meanwhile.
- **Limit.** Deleting the copies, as emptying the prefix does, still takes a shard back. Without copies, `verify` passes an older head of the same epoch whose log is complete or was swept.
- **Cost,** by design: one PUT of the head's size for each commit and release, and one listing and deletion per 15 s for a shard that commits. A claim waits for one more PUT and GET,
  which a planned move adds to its wait. An older head no longer takes a shard back by itself.
- **Tests.** `objects_replaced_under_running_indexer.py`, `test_backup_that_overwrites_a_running_cluster_loses_no_write`, and `older_versions_of_all_objects_lose_no_write` with the tests after it in `dunlin-indexer`.
  Four tests that need an older head to take effect now delete its copies too.
