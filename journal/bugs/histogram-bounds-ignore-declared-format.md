# Histogram bounds ignored the declared format

- **Found by** an independent model's test of queries.
- **Symptom.** Bounds in a field's `epoch_second` or `yyyyMMdd` format were read as milliseconds of 1970, and other text got a 400.
- **Cause.** The parser converted the bounds before the mapping was known.
- **Fix.** The bounds stay literals until the root has the mappings. The order of `min` and `max` is checked after that.
- **Cost**, by design: if indexes declare different formats, the first that fits a bound applies to all of them.
- **Test.** `tests/reproductions/histogram_bounds_ignore_declared_format.py`, and `reads_bounds_in_declared_format` in `crates/dunlin/tests/api/aggregations.rs`.
