# `_field_caps` listed the hourly names of old segments as dates

- **Found by** an independent model's review of [an earlier fix](day-range-selects-some-hourly-names.md).
- **Symptom.** `2026-01-02-09` was a `date` if an earlier release had stored it.
- **Cause.** The listing trusted the footer.
- **Fix.** Before segment format version 4, a column of dates is listed as one only if a row has a date.
- **Cost.** `_field_caps` and `_mapping` read a row group of each date column other than `@timestamp` in each such segment. Not timed. Such names beside real dates in one old segment are still listed as `date`, since ruling that out would read every date.
- **Test.** `stored_hourly_names_are_described_as_dates.py` in `tests/reproductions`.
