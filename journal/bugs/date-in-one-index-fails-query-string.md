# One index's date failed a query string's range in all indexes

- **Found by:** an independent model's test of the fix of `unpadded-date-bound-matches-nothing.md` (`date_in_other_index_fails_query_string`).
- **Symptom:** `q=release:>v2` got 400 if `release` was text in one index and a date in another.
- **Cause:** each index refused a bound that is no date, whatever the others made of it.
- **Fix:** binding records the fields that are dates in only some indexes. A search refuses the bound only if no other index can read it; a deletion still does.
- **Test:** `test_query_string_refuses_only_a_bound_that_no_index_reads`.
