# One stalled log prefix kept added shards from being claimed

- **Found by** an independent model's test of the fix for a lost head and claim marker.
- **Symptom.** After a growth from 1 to 3 indexers, 16 added shards stayed unclaimed, and 16 of 24 new indexes got 429.
- **Cause.** That fix lists every log prefix before a node first creates a head.
- **Fix.** The cluster state names the first shard that the leader has added in its term. For such a shard that no node has served, the search ends after
  0.5 s or on an error. Any other shard still waits for it, so a stalled prefix does not hide a lost head.
- **Second fix.** A change of leader between adding a shard and its claim made it wait again. The next leader now continues with its predecessor's first added shard, once every indexer of the
  adopted state has reported its epochs: `new_leader_blocks_added_shards_on_slow_log_prefix.py`, and `added_shard_stays_new_across_an_election_only_if_every_indexer_reports_its_epochs` in `dunlin-cluster`.
- **Limit.** If an indexer is lost in that election too, the shard waits for the prefix, since that indexer may have served it.
- **Cost.** One field in each state update.
- **Tests.** `slow_log_prefix_blocks_added_shards.py`, and `stalled_log_prefix_blocks_a_shard_without_head_unless_the_leader_has_added_it` in `dunlin-indexer`.
