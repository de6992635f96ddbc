# Added shards ignored a retention that the catalog had lost

- **Found by** a model's reading of [the fix for existing shards](other-changes-replace-lost-retention.md).
- **Symptom.** The catalog lost a change from 30 s to 400 days. After `PUT _mapping` the index grew, and 500 and 550 of 1,000 later lines expired within 65 s. A restart of the catalog's owner under load has the same effect in some runs.
- **Cause**, from the code: either event ends the guard against growth, and an added shard receives only the catalog's retention.
- **Fix.** An owner does not report an index as hot, so it does not grow, if the catalog last delivered a shorter retention than the shard's. For a hot index that it has recovered, it first requests a redelivery.
- **Cost.** After a change of owner, an index's first growth waits for one request to the catalog and one log record. A hot index with a lost retention repeats both each second.
- **Limits,** by the code: a shard that never logged the lost retention can still report the index. So can an owner that kept running while the catalog lost it, until its next delivery. [The catalog now refuses that growth](other-shard-grows-index-past-lost-retention.md).
- **Tests.** `added_shards_ignore_lost_retention.py`, also with `--failover` and `--restart`, and `reports_a_recovered_index_as_hot_only_if_the_catalog_has_its_retention`.
