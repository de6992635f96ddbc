# A restored leader record left later shards without an owner

- **Found by** an independent model's review of [the head copies](objects-replaced-under-running-indexer.md).
- **Symptom.** A backup with 2 shards was copied over a bucket with 6. Searches got 503 at green health.
- **Cause.** The coordinator counted the heads and claim markers only if there was no leader record.
- **Fix.** It does so in any election before which it has followed no leader. A restore restarts every coordinator.
- **Cost,** by design: two listings in the first election after a start.
- **Test.** `first_leader_counts_the_shards_that_a_restored_record_lacks` in `dunlin-cluster`.
