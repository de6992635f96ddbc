# `cross_fields` matched a date's tokens in other dates

Found by an independent model's test of undeclared dates.

- **Symptom:** `cross_fields` with `and` for `2026-01-04` found and deleted `2026-04-01` and `2026-01-02T03:04:05Z` in an undeclared field.
- **Cause:** each token was compiled as a query of its own, which was no date, so dates were not excluded as they are for `match`.
- **Fix:** the tokens of a date match only those strings of an undeclared field that are no dates. The whole text is still compared as a date.
- **Cost:** such a query reads the string columns of its fields for each token. That was not timed.
- **Test:** `cross_fields_date_matches_other_days.py`.
