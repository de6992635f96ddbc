# A partial result counted segments whose hits it omitted

- **Found by** an independent model's test of 0.5.0 (`partial_total_counts_omitted_segments`).
- **Symptom.** With a slow store, a search had a total and an aggregation of 20,000 documents, and no hit.
- **Cause.** If a fetch failed after the deadline, its hits were dropped without searching again. A fetch's timeout also discarded the rows of the segments that had answered.
- **Fix.** The last 0.8 s of the 2 s for fetches are for two more attempts: one without the failed segments, and one with only those that supplied rows. A third has no segment.
- **Cost.** The first fetch of a partial search has 1.2 s after the deadline instead of 2 s. A late attempt has 0.2 s to search, so after a failed fetch a slow search loses counts that it used to return.
- **Test.** `partial_search_waits_once_for_a_failing_store`.
