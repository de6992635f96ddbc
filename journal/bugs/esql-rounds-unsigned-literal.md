# ES|QL never found an id of 2^63 or more

- **Found by:** an independent model's test of 0.5.0 (`esql_rounds_unsigned_literal`).
- **Symptom:** `WHERE trace_id == 12345678901234567891` matched nothing.
- **Cause:** the literal became a double.
- **Fix:** literals and parameters keep 64 unsigned bits.
- **Test:** `tests/clients/test_esql_types.py`.
