# A word in one index makes a date match other days in another

- **Found by** an independent model's review of [an earlier fix](bug-date-among-words-misses-equal-value.md).
- **Symptom.** `2026-01-02 failure` matches `2026-07-09` in a field of dates, if another index of the search has a word there. A deletion is not widened.
- **Cause.** `keyword_paths` covers all of a search's indexes.
- **Open.** The row inspection would have to report by index, and indexes of one mapping would need separate plans. That was not built. Undoing the earlier fix would let a negation delete too much.
- **Test.** `word_in_other_index_matches_other_days.py`, an expected failure.
