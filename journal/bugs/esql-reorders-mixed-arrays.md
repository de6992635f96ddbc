# ES|QL reordered an array of several JSON types

- **Found by:** an independent model's test of this release's first fixes (`esql_reorders_values_of_mixed_array`).
- **Symptom:** `MV_FIRST` of `[7.5, 1, 0.5]` was 7.5 in a row and 1 in `WHERE` and `STATS`.
- **Cause:** each JSON type has its own column, and the columns were concatenated.
- **Fix:** a scan that reads positions takes the order from the row's shape, only in groups with several columns at the path.
- **Test:** `tests/clients/test_esql_types.py`.
