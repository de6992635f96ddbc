# `dunlin query` hid the default limit

- **Found by:** an independent model's test of 0.5.0 (`query_hides_default_limit`).
- **Symptom:** it printed "1000 rows" if the query had the word `limit` anywhere.
- **Cause:** it searched the query's text.
- **Fix:** it reads the `Warning` header.
- **Test:** `tests/clients/test_esql_types.py`.
