# `dunlin search` misread a `@timestamp` alias whose target is no date

- **Found by** an independent model's test of `dunlin search`.
- **Symptom.** For a `long` in milliseconds, the text output started with a time in 1970. For a `double`, a `keyword`, or a `long` beside an index of dates, the command failed with `the cluster's response is invalid`.
- **Cause.** `Hit::sort` required exactly two integers, and read the first as nanoseconds. A response does not name the type of a sort value.
- **Fix.** A cursor repeats the server's sort values, whatever their type and count. A search with a sort value within a year of the epoch is repeated with `docvalue_fields`, which tells a date from a number. Such a number and any string have the time `-`.
- **Failed attempt.** With a cursor's integers still sent as strings, `--all` never ended over a `long` and a `float`, and skipped lines over a `keyword` and dates in the year 5000.
- **Cost**, from the design: one more request for a result with a time in 1969 or 1970, also for each such search of `--context` and `tail`. A cursor outside the years 1678 to 2554 needs a server that reads the `exact:` element, which 0.3.0 lacks.
- **Test.** `tests/reproductions/search_text_misreads_non_date_alias.py`.
