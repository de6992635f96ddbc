# A filter on an undeclared date matched other values

- **Found by** an independent model's test of the clients.
- **Symptom.** Excluding `2026-01-02T03:04:05Z` also hid `03:04:05.001Z`.
- **Cause.** A query reads it as a whole second, and an undeclared field has no `key_as_string` to replace it.
- **Fix.** The filter uses `.keyword` if that matches the line.
- **Test.** `tests/reproductions/web_undeclared_date_filter_matches_other_values.py`.
