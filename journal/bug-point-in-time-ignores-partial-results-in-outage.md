# A point in time ignored `allow_partial_search_results` in a store outage

- **Found by** an independent model's test of the fix for [a scroll that read a deleted index](bug-scroll-reads-deleted-index.md).
- **Symptom.** The search got 503, while an ordinary search with that parameter returned the cached hits.
- **Cause.** Every failure of the check of the pinned indexes failed the search.
- **Fix.** For a partial search the check accepts an unconfirmed view and takes at most 75% of the timeout, as in an ordinary search. The shard that could not confirm its index is listed in `_shards.failures`. Scroll pages are still never partial.
- **Cost**, by design: such a result, labelled partial, may come from an index whose deletion no reachable owner reports.
- **Tests.** `tests/reproductions/point_in_time_ignores_partial_results_in_outage.py`, `partial_search_reports_a_shard_that_cannot_confirm_its_index`.
