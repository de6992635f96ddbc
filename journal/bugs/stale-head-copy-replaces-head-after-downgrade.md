# The head copies of an abandoned history replaced live heads

- **Found by** an independent model's review of [the head copies](objects-replaced-under-running-indexer.md), which had caused it.
- **Symptom.** A backup of 0.3.0 was copied over an upgraded prefix, and 0.3.0 ran on it. The next upgrade lost the writes of that run.
- **Cause.** A copy with a higher swap count was taken to descend from the head, but earlier releases ignore the copies.
- **Fix.** A copy records the last epoch before its upgrade. A head of an earlier release with a later epoch is kept. Any other such head is replaced only if the
  running cluster has served an epoch after the upgrade. Otherwise the shard waits, and the error names both remedies.
  `verify` applies the first rule too. A second review had found that its advice would overwrite such a head.
- **Cost.** A head of an earlier release that is restored into a stopped cluster needs that decision of the operator.
- **Test.** `copy_replaces_a_head_of_an_earlier_release_only_if_the_cluster_has_served_it` in `dunlin-indexer`.
