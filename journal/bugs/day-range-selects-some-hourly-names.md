# A range of days selected only some hourly names

- **Found by** an independent model's test of queries.
- **Symptom.** A range of one day on keywords such as `2026-01-02-21` returned only the hours 00 to 18. Date histograms, declared dates, `_field_caps` and a deletion's checks took those hours for dates too.
- **Cause.** `Conversion::Date` and the footer read them as UTC offsets, and a range with date bounds compared no keyword as text.
- **Fix.** Outside `@timestamp` they are no dates. Bounds without date math compare the keywords that start like a date as text. A deletion finds dates in the rows, so old and new segments answer alike.
- **Rejected.** Comparing every other keyword as text would let `created:<2026-01-01` delete the rows with `-` in a field of dates.
- **Cost.** A deletion reads one row group of a date column in each segment. On an undeclared field of such names it gets 400 for a date bound, as it did once an hour above 18 existed.
- **Test.** `tests/reproductions/day_range_selects_some_hourly_names.py`.
