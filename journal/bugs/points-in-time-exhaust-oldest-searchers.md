# Some keys' points in time blocked all others

- **Found by** an independent model's test of storage.
- **Symptom.** With 100 points in time for each of 20 keys, another key got 429 for a scroll, a large search and `_delete_by_query`, while four of six searchers held none.
- **Cause.** All went to the oldest searchers, which hold 2,000 each, and the opening stopped at the second refusal.
- **Fix.** An opening goes on until a searcher has capacity. Past its limits, a searcher accepts as much again from keys that have at most 10 points in time with 100,000 segments on it. A key's streamed searches and `_delete_by_query` count apart from its scrolls.
- **Cost**, by design: the bound on a searcher's pinned snapshots doubles, to about 400 MB.
- **Test.** `tests/reproductions/points_in_time_exhaust_oldest_searchers.py`, and `uses_newer_searchers_and_reserves_capacity_for_other_tenants` in `dunlin-searcher`.
