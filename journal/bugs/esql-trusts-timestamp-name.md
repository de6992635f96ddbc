# ES|QL assumed that `@timestamp` has one value, also as an alias

- **Found by:** an independent model's test of this release's first fixes (`esql_assumes_one_value_in_timestamp_alias`); a code review had named the unchecked clause.
- **Symptom:** `BUCKET` lost the rows without a time, `NULLS FIRST` missed them, and a comparison and its negation both matched a row with two values.
- **Cause:** three shortcuts tested the name, not the source.
- **Fix:** they test `is_row_time`. The time range is computed from the column's precision, and no longer through a date literal.
- **Test:** `tests/clients/test_esql_types.py`, also for each operator on sub-millisecond rows.
