# A deletion removed documents that its search did not find

- **Found by** an independent model's test of the fixes to deletions.
- **Symptom.** Over two indexes, a search found 1 document, but 4 with `track_total_hits: false`, and the deletion removed 4.
- **Cause.** Where the query compiled to no match, segments were answered from their summaries and reported no kinds of values. An exact total was still taken as proof that every footer had been read.
- **Fix.** `search_summary` gives no result while the plan inspects a path.
- **Cost.** By design, such a search reads the footers of an index in which it cannot match.
- **Test.** `tests/reproductions/mixed_field_depends_on_total_tracking.py`.
