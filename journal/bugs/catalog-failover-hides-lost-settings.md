# After a catalog failover, growth replaced a shard's later settings

- **Found by** an independent model's test of [the fix for added shards](added-shards-ignore-lost-retention.md).
- **Symptom.** The catalog had lost a shorter retention and a mapping. After a restart of its owner the index grew, the shard got the old settings, and `verify` passed. No line was lost.
- **Cause.** `compare_retentions` let an index be reported as hot unless the catalog's retention was shorter than the shard's.
- **Fix.** The catalog's version must also be at least the shard's.
- **Cost.** Such an index requests a redelivery each second while it is hot.
- **Test.** `catalog_failover_hides_lost_settings.py`.
