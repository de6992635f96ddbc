# Formats, zones and offsets of dates were misread

- **Found by** an independent model's test of queries.
- **Symptom.** On an `epoch_second` field, a numeric `include` matched nothing and a `range` aggregation read seconds. Its keys were no dates. `EDT` left a value absent. `-1d` into a repeated hour was an hour early.
- **Cause.** `include` was read as a cursor, and a bound as a query's. Only IANA names were zones. Date math always took the earlier offset.
- **Fix.** Each follows OpenSearch. A pattern reads the abbreviations that `dunlin ingest` knows.
- **Cost.** None.
- **Test.** `reads_numbers_for_formatted_dates`, `reads_zone_abbreviations` and `keeps_the_offset_in_a_repeated_hour` in `crates/dunlin/tests/api/conversions.rs`.
