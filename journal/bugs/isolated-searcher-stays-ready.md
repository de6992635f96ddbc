# A searcher that was isolated with the only coordinator stayed ready

- **Found by** an independent model's test of the fixes for failed links.
- **Symptom.** It failed every request, while the other side of the partition served them.
- **Cause.** The leader removed the other searchers for silence. The remaining one was then a majority, whose reports removed every indexer, so no failed link was left to judge.
- **Fix.** A searcher that falls silent together with every indexer stays a member, and searchers' reports remove an indexer only while most searchers send heartbeats. The rule for failed links then applies.
- **Twin.** When the partition ended, the first indexer to reconnect got all shards. The return of a timed-out worker now starts the 2 s grace if an indexer lacks a successor.
- **Rejected.** Failing `/_ready` on every searcher without an indexer. After the death of all indexers, a load balancer would reach no node that reports the health.
- **Cost.** Searchers that die together with every indexer can stay listed until an indexer runs, and survivors, up to half of the tier, are not ready meanwhile. No request can succeed then anyway.
- **Limit.** If most searchers are on the leader's side, they stay ready with red health, as under every rule for failed links.
- **Tests.** `tests/reproductions/isolated_searcher_stays_ready.py` (9.1 s), and `searchers_that_are_isolated_with_the_only_coordinator_are_cut_off_and_no_member_is_removed` in `dunlin-cluster`.
