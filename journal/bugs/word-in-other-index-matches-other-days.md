# A word in one index makes a date match other days in another

- **Found by** an independent model's review of [an earlier fix](date-among-words-misses-equal-value.md).
- **Symptom.** `2026-01-02 failure` matches `2026-07-09` in a field of dates, if another index of the search has a word there. A deletion is not widened.
- **Cause.** `keyword_paths` covered all of a search's indexes.
- **Fix.** The row inspection also reports words by index, and an index's plan omits the paths at which it has values but no word. A word in any index still prevents the 400 for a malformed date.
- **Cost.** That inspection holds about 128 bytes for each index and inspected path, and indexes of one mapping get separate plans if their wordless paths differ. Neither was measured.
- **Test.** `word_in_other_index_matches_other_days.py`.
