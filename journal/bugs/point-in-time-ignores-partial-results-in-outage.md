# A point in time ignored `allow_partial_search_results` in a store outage

- **Found by** an independent model's test of the fix for [a scroll that read a deleted index](scroll-reads-deleted-index.md).
- **Symptom.** The search got 503, while an ordinary search with that parameter returned the cached hits.
- **Cause.** Every failure of the check of the pinned indexes failed the search.
- **Fix.** For a partial search the check takes only part of the timeout. The shard that could not confirm its index is listed in `_shards.failures`. Scroll pages are still never partial.
- **Regression.** It also searched an index for which no owner answered: [a deleted index was returned](partial-point-in-time-reads-deleted-index.md).
- **Tests.** `tests/reproductions/point_in_time_ignores_partial_results_in_outage.py`, `partial_search_omits_an_index_of_which_no_shard_answers`.
- Since [unconfirmed views were removed](partial-result-has-deleted-document.md), neither search has hits in an outage.
