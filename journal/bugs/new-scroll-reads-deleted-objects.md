# A new scroll read deleted objects

- **Found by** an independent model's test of reads. Another saw a point in time use the view from before `only_expunge_deletes`, which has the same cause.
- **Symptom.** After one scroll and a merge on a shard without further writes, each new scroll, point in time and `_delete_by_query` listed the merge's inputs. It got 503 once those were deleted.
- **Cause.** Committed views all have the default version, and a merge changes no sequence number. The searcher took its cached list for the same update.
- **Fix.** A list with the default version is neither cached nor compared with the cache.
- **Cost**, by design: none, since the owner always sent the full list.
- **Test.** `tests/reproductions/new_scroll_reads_deleted_objects.py`, and `lists_the_output_of_a_merge_that_followed_an_earlier_point_in_time` in `dunlin-searcher`.
