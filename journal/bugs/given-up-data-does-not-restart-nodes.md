# Nodes kept data that an operator had given up

- **Found by** an independent model's test of 0.5.0.
- **Symptom.** A searcher outlived the repair of a shard or a log. It returned the 20 given-up documents instead of 20 new ones, or acknowledged 20 of 20 writes to an index that the catalog had lost.
- **Cause.** A takeover restarted the history only if the cluster state had the lost epoch. A new leader has none if the only node with a state is paused, and an old one if the epoch rose without a leader.
- **Fix.** The takeover decides from the bucket ([design](../history-restarts.md)). The same change covers a head whose copies were all deleted.
- **Tests.** `abandoned_data.rs` in `dunlin-indexer`. The scripts were `paused_searcher_serves_abandoned_shard`, `paused_searcher_loses_writes_after_catalog_log_is_given_up` and `unreported_epoch_loses_writes_after_log_is_given_up`.
