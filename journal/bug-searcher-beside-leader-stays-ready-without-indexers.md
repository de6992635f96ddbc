# A searcher that lost every indexer together with the leader stayed ready

- **Found by** an independent model's test of the fixes for failed links.
- **Symptom.** It refused every write, while the other searchers served them. Health was red.
- **Cause.** The leader ignored reported links to indexers that sent it no heartbeat.
- **Fix.** Links to a silent indexer without a successor count against their reporter.
- **Cost.** None.
- **Not covered.** If the only coordinator and a searcher lose every other node, that searcher stays ready with red health. To both it looks like the death of all indexers.
- **Test.** `searchers_that_lose_every_indexer_together_with_the_leader_are_cut_off` in `dunlin-cluster`.
