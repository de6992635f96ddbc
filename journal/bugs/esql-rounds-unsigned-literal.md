# ES|QL never found an id of 2^63 or more

- **Found by:** an independent model's test of 0.5.0 (`esql_rounds_unsigned_literal`).
- **Symptom:** `WHERE trace_id == 12345678901234567891` matched nothing.
- **Cause:** the literal became a double.
- **Fix:** literals and parameters keep 64 unsigned bits. That first broke the comparison with a column of doubles, for which a large literal is now rounded as the column is.
- **Test:** `tests/clients/test_esql_types.py`.
