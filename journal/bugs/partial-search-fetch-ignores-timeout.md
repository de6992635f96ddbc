# A partial search's fetch ignored its timeout

- **Found by** an independent model's test of reads.
- **Symptom.** With `timeout=1s` and a slow store it took 15 s, and reported `timed_out: false`.
- **Cause.** The fetch had 60 s more than the search.
- **Fix.** It has 2 s more. If too little time is left to search again without the segments that failed, their hits are left out and `timed_out` is set.
- **Cost.** The total and the aggregations of such a result still counted those segments, until `partial-total-counts-omitted-segments.md`.
- **Tests.** `tests/reproductions/partial_search_fetch_ignores_timeout.py`, `partial_search_waits_once_for_a_failing_store`.
