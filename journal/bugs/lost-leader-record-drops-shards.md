# A lost leader record dropped shards

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** `meta/coordinator` was deleted from a stopped cluster of 24 shards. Restarted with one indexer, the cluster was green
  with 8 shards, and searches of the other 16 got 503.
- **Cause.** Only the leader record held the shard count, and `try_election` took a missing record for a new bucket.
- **Fix.** Without a record, the candidate lists the heads and the claim markers, and counts up to the highest shard.
- **Cost,** by design: two concurrent listings before a bucket's first election.
- **Tests.** `tests/reproductions/lost_leader_record_drops_shards.py`, and
  `first_leader_counts_the_shards_of_a_bucket_without_a_leader_record` in `dunlin-cluster`.
