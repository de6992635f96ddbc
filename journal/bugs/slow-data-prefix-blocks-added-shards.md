# One stalled data prefix kept added shards from being claimed

- **Found by** an independent model's test of [the same fix for log prefixes](slow-log-prefix-blocks-added-shards.md).
- **Symptom.** 40 s after a growth from 1 to 3 indexers, the health was red, and 16 of 24 new indexes got 429.
- **Cause.** The search for traces of a lost head waited for a listing of every data prefix.
- **Fix.** For a shard that the leader has just added, it skips a prefix that does not answer probes.
- **Cost,** by design: that takes about 3 s. A shard that has lost its head, its claim marker and its entry in the leader record is missed if all its data is in that prefix.
- **Tests.** `slow_data_prefix_blocks_added_shards.py`, and `stalled_log_prefix_blocks_a_shard_without_head_unless_the_leader_has_added_it` in `dunlin-indexer`, which now has a data prefix too.
