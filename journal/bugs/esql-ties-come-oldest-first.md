# Ties of an ES|QL sort came oldest first

- **Found by:** an independent model's test of 0.5.0 (`esql_ties_come_oldest_first`).
- **Symptom:** `SORT status DESC | LIMIT 3` returned the oldest tied lines.
- **Cause:** `_search` breaks ties that way, unless its first key is a descending time.
- **Fix:** the time in nanoseconds and `_doc` are appended, descending.
- **Test:** `tests/clients/test_esql_types.py`.
