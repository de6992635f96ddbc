# Ties of an ES|QL sort came oldest first

- **Found by:** an independent model's test of 0.5.0 (`esql_ties_come_oldest_first`).
- **Symptom:** `SORT status DESC | LIMIT 3` returned the oldest tied lines.
- **Cause:** `_search` breaks ties that way, unless its first key is a descending time.
- **Fix:** the sort has a flag for the direction of its ties. Appending the time and `_doc` as keys, which only an ascending time still needs, took 13.6 ms instead of 5.9 on 1 M lines, since the scan then starts with the losers.
- **Test:** `tests/clients/test_esql_types.py`.
