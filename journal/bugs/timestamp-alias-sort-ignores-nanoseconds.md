# A sort by an aliased `@timestamp` ignored nanoseconds

- **Found by** an independent model's test of the fix for [omitted hits](timestamp-alias-sort-omits-hits.md).
- **Symptom.** Lines of one millisecond were in arrival order.
- **Cause.** The tie-break, and the fraction in the `_doc` sort value, came from the row's time, which is the arrival time.
- **Fix.** In such a sort, `Hit::timestamp` is the target's time in nanoseconds, if the line has one.
- **Cost**, from the design: the target is read twice for each candidate. As without an alias, equal times are ordered by shard and sequence number, and `_doc` has the form `nanoseconds:doc` for a time with a fraction.
- **Test.** `tests/reproductions/timestamp_alias_sort_ignores_nanoseconds.py`.
