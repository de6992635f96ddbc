# A date among other words matched the tokens of other dates

- **Found by** an independent model's test of undeclared dates.
- **Symptom.** `cross_fields` with `and` for `2026-01-04 error` found and deleted `2026-04-01`. With `or`, any `match` or query string such as `2026-01-04 zzz` found every date of 2026. OpenSearch finds neither.
- **Cause.** Stored dates were excluded from a match of tokens only if the whole text was an ISO 8601 date.
- **Fix.** They are excluded if the text contains a valid `yyyy-MM-dd` or `yyyy/MM/dd`, also in `match_bool_prefix`. Under a template's `format`, two runs of digits suffice, since parsing every substring in every format is quadratic. `2026 error` still finds a date by its year, as the manual says.
- **Cost.** Such a query reads the strings of the rows whose tokens match. Not timed.
- **Test.** `tests/reproductions/cross_fields_words_match_other_days.py`. The oracle of `dunlin-query` had let `match_bool_prefix` match other dates.
