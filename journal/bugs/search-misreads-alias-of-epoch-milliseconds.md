# `dunlin search --csv` dated an alias of a `long` in 1970

- **Found by** an independent model's test of the fix for [the arrival time in CSV](search-csv-omits-arrival-time.md), which caused it.
- **Symptom.** With `@timestamp` as an alias of a `long`, 1767225600000 was exported as `1970-01-01T00:29:27.225Z`.
- **Cause.** The sort value of a `long` has no unit, and the command read it as nanoseconds.
- **Fix.** The row gets no `@timestamp`, by the rule of [the text output](search-text-misreads-non-date-alias.md), which also gives the cost. The target has its own column.
- **Test.** `tests/reproductions/search_misreads_alias_of_epoch_milliseconds.py`.
