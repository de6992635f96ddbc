# A leader that lost every searcher stopped all searches

- **Found by** an independent model's test of the fixes for failed links.
- **Symptom.** Every search got 503, and after 30 s every point in time got 404, although the searchers reached every indexer.
- **Cause.** The leader removed even the last searchers, and they got that state from their peers.
- **Fix.** While no ready searcher sends heartbeats, the leader asks indexers to connect to up to 64 of them, and keeps those that answer.
- **Cost, by design.** Up to 160 probes a second during that fault.
- **Tests.** `tests/reproductions/searchers_cut_from_leader_stop_searching.py`, and `last_searchers_stay_members_until_the_indexers_lose_them_too` in `dunlin-cluster`.
