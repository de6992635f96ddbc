# One missing object emptied a partial result that had a `timeout`

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With one deleted bundle and `timeout=2s`, 9 of 16 searches of 70 indexes returned no hit and blamed the owners.
- **Cause.** A missing object looks like a merge that has overtaken the view, so the search restarted until its deadline. The last attempt had no time for views.
- **Fix.** A partial search restarts only in the first half of its time, and waits for a commit only with 8 s left. Otherwise it omits the segment.
- **Cost.** A partial search that a merge overtakes in its second half omits those segments, and says so.
- **Test.** `missing_object_leaves_a_partial_search_time_for_the_other_segments`.
