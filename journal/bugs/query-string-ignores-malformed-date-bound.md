# A query string ignored a bound that is no date

- **Found by** an independent model's test of 0.5.0 (`query_string_ignores_malformed_date_bound`).
- **Symptom.** `created:<2026-1-5` matched nothing, and its negation everything, with status 200.
- **Cause.** A query string over all fields is lenient by default, also in the clauses that name a field.
- **Fix.** Without `lenient`, a range on a named date field is strict. Other types, absent fields and an explicit `lenient` are as before.
- **Test.** `refuses_query_string_bounds_that_are_no_dates`.
