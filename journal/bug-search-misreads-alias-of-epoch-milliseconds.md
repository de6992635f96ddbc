# `dunlin search --csv` dated an alias of a `long` in 1970

- **Found by** an independent model's test of the fix for [the arrival time in CSV](bug-search-csv-omits-arrival-time.md), which caused it.
- **Symptom.** With `@timestamp` as an alias of a `long`, 1767225600000 was exported as `1970-01-01T00:29:27.225Z`.
- **Cause.** The sort value of a `long` has no unit, and the command read it as nanoseconds.
- **Fix.** A sort value within a year of the epoch is no arrival time, so the row gets no `@timestamp`. The target has its own column. [The text output](bug-search-text-misreads-non-date-alias.md) is still wrong.
- **Cost.** An aliased `date` in 1969 or 1970 is only in its own column too.
- **Test.** `tests/reproductions/search_misreads_alias_of_epoch_milliseconds.py`.
