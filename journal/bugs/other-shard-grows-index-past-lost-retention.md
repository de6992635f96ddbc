# An index grew past a lost retention through another shard

- **Found by** a model's reading of [the fix for added shards](added-shards-ignore-lost-retention.md), and then reproduced.
- **Symptom.** The catalog and one of an index's two shards lost a change from 30 s to 400 days. After `PUT _mapping` the index grew, and the added shard's 800 lines expired within 65 s.
  An owner that keeps running during the loss has the same effect in a crate test. In three attempts with real processes, every node restarted, a shard stayed unassigned, or the catalog lost nothing.
- **Cause.** Only the shard that reported the index as hot compared retentions, and only at a delivery.
- **Fix.** Before each growth, the catalog sends every shard of the index a delivery without changes. A shard with a longer retention fails it. No message's encoding changes.
- **Cost.** One request to each shard per growth, without a log write. While a shard is unavailable, the growth is requested again instead of staying pending.
- **Limit.** A shard that has itself lost the retention expires its own lines by the shorter one.
- **Failed attempts.** None.
- **Tests.** `index_does_not_grow_while_a_running_owner_has_a_retention_that_the_catalog_lacks` in `dunlin-indexer`, and `index_grows_only_if_every_shard_confirms_its_retention` in `dunlin-catalog`.
