# A partial search on a point in time read a deleted index

- **Found by** an independent model's test of the fixes.
- **Symptom.** With the searcher paused during the deletion and the indexer then killed, a search with `allow_partial_search_results=true` returned the documents of an index that was deleted 6 s before.
- **Cause.** A shard that gave no answer was labelled as failed, but its pinned segments were searched as if it had given an unconfirmed view.
- **Fix.** If the first shard of an index gives no answer, its other shards are asked. An index of which none answers contributes nothing, and all its shards are listed as failed.
- **Cost.** Such a result lacks that index. With several shards the check can take 2 s more.
- **Tests.** `tests/reproductions/partial_point_in_time_reads_deleted_index.py`, `partial_search_omits_an_index_of_which_no_shard_answers`.
  `partial_search_reports_a_shard_that_cannot_confirm_its_index` expected hits from a silent owner, which is this bug. Its owner now gives unconfirmed views, and the new test has the silent one.
