# An indexer whose data uploads alone failed kept its shards

- **Found by** a model's review of [the fix for failing log uploads](indexer-without-uploads-keeps-shards.md).
- **Symptom.** Its shards never committed, so points in time failed at once, and writes would once its memory was full.
- **Cause.** Only the log's uploads were judged.
- **Fix.** After a failed upload, an indexer sends a PUT with a false condition to each data prefix and to that of the heads. Three rounds in which all of one kind fail, while a read passes,
  count as failing uploads. The others then probe too, and shards move only to one whose probe passes.
- **Twin.** An indexer's count of relapses never fell, so one fault a day ended in delays of an hour. It is now cleared after 10 minutes without an isolation.
- **Cost, by design.** 12 requests every 2 s for each indexer while uploads are in doubt. A move for failing log uploads waits up to 2 s longer, for the successor's probe.
- **Later fix.** [A comparison with a peer](../upload-comparison.md) covers a fault that passes the probes' 20 KiB.
- **Tests.** `tests/reproductions/indexer_without_data_uploads_keeps_shards.py`, the scenarios `commit-uploads-fail` and `all-commit-uploads-fail`, and `lasting_faults.rs` in `dunlin-cluster`.
