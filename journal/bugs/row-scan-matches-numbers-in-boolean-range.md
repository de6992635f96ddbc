# A row scan matched numbers with an open range of booleans

Found by the differential test, when a new kind of request changed its random draws.

- **Symptom:** `{"range": {"host": {"gt": true}}}` on an undeclared field counted 0 rows, and 9 in a row scan. The search was right. Deletions verify their hits with the row scan, and fall back to it.
- **Cause:** numbers sort after booleans, so the range had no end before them. Only the search's choice of columns left them out.
- **Fix:** such a range ends at `true`.
- **Test:** `open_range_of_booleans_matches_no_number` in dunlin-query.
