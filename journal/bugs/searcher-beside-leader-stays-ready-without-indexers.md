# A searcher that lost every indexer together with the leader stayed ready

- **Found by** an independent model's test of the fixes for failed links.
- **Symptom.** It refused every write, while the other searchers served them. Health was red.
- **Cause.** The leader ignored reported links to indexers that sent it no heartbeat.
- **Fix.** Links to a silent indexer without a successor count against their reporter.
- **Cost.** None.
- **Later.** [The same, if they lose the other searchers too](isolated-searcher-stays-ready.md).
- **Test.** `searchers_that_lose_every_indexer_together_with_the_leader_are_cut_off` in `dunlin-cluster`.
