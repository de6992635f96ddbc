# Range aggregations counted 0 without an error

- **Found by** an independent model's test of the fixes.
- **Symptom.** Every bucket was empty under `dynamic: false` or `enabled: false`, and on undeclared booleans.
- **Cause.** The buckets were compiled as `range` queries, which match nothing there.
- **Fix.** A field that is only in `_source` is refused, as in the other aggregations. Booleans are 0 and 1, declared or not.
- **Cost.** None.
- **Test.** `counts_or_refuses_range_aggregations` in `crates/dunlin/tests/api/field_types.rs`.
