# ES|QL read values that do not fit as null, silently

- **Found by:** an independent model's test of 0.5.0 (the reading side of `upgrade_hides_older_fractions`).
- **Symptom:** a sum omitted the fractions of a field listed as `long`, and nothing reported a word in a number field.
- **Cause:** `coerce_value` dropped them.
- **Fix:** they are counted for a `Warning`, which `dunlin query` and the page show. A fraction widens the field's stored type; if no table of kinds has recorded it, it is counted too.
- **Test:** `tests/clients/test_esql_types.py`, `test_shows_the_warnings_of_esql`.
