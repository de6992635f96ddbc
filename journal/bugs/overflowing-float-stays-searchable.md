# 1e39 in a `float` read as the largest float

- **Found by** an independent model's test of queries.
- **Symptom.** Queries, sorts and aggregations saw 3.4e38, where OpenSearch has no value.
- **Cause.** Their fast paths need a total and monotonic conversion, so it clamped.
- **Fix.** A row group whose least or greatest number overflows, or that has strings, is read value by value, and omits overflows. A deletion takes only the rows that match in both readings, so no negated clause widens.
- **Failed attempt.** The deletion's second reading was lost in `with_precision`, which dropped its marker.
- **Cost**, not timed. `exists` opens such a column, and a deletion that reads such a field evaluates its query twice.
- **Later fix** for [a dynamic template that selects only numbers](number-formats-and-template-overflow-differ.md).
- **Test.** `tests/reproductions/overflowing_float_stays_searchable.py`.
