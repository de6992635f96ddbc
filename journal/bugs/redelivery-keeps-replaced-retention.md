# A redelivery made a shard ignore a shorter retention

- **Found by** an independent model's test of [the fix for added shards](added-shards-ignore-lost-retention.md). No release has it.
- **Symptom.** After three policy changes and a failover during a 3 s link fault, a shard kept 400 days although `_settings` reported 20 s, and `verify` failed. No line was lost.
- **Cause.** A redelivery gave the shard a pending version. `settle_index` then made an earlier one current, which lowered the longest retention that the last version may replace.
- **Fix.** That limit never falls while a version is pending.
- **Cost.** None known.
- **Test.** `redelivery_keeps_replaced_retention.py`.
