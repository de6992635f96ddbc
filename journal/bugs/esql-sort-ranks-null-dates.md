# ES|QL sorted dates that are null in its column

- **Found by:** an independent model's test of 0.5.0 (`esql_sort_ranks_null_dates`).
- **Symptom:** `SORT created DESC NULLS LAST | LIMIT 2` returned two nulls.
- **Cause:** the search ranked epoch microseconds, which are beyond the year 9999, as integers.
- **Fix:** the same search counts the rows with such a number, and if there is one the sort is repeated on the column. Integers above 2^53 in a column of doubles had the same kind of mistake, in ties and in `STATS ... | SORT | LIMIT`: a sort that fetches one is repeated on the column.
- **Test:** `tests/clients/test_esql_types.py`.
