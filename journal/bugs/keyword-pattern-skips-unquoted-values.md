# `*.keyword` skipped unquoted values

- **Found by** an independent model's test of queries.
- **Symptom.** `http.*.keyword:404` missed a plain 404, so its negation deleted that document. `fields` and `collapse` returned no value.
- **Cause.** Patterns and hits read only the strings of a `.keyword`.
- **Fix.** They read every value, unless the pattern ends with `*` and so selects the path itself.
- **Cost.** Such a pattern also reads numeric columns.
- **Test.** `tests/reproductions/keyword_pattern_skips_unquoted_values.py`.
