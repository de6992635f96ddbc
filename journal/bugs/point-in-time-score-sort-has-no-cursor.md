# A point in time that was sorted by `_score` could not be paged

- **Found by** an independent model's test of the read path.
- **Symptom.** Hits had no `sort`, and `search_after: [_score]` gave 10 of 100 hits.
- **Cause.** A lone `_score` was dropped as the default order before the tiebreaker was added.
- **Fix.** With a point in time the key is kept.
- **Cost**, by design: ties of such a search are ordered by `_shard_doc`.
- **Test.** `tests/reproductions/point_in_time_score_sort_has_no_cursor.py`.
