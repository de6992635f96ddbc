# A sort by a mixed boolean field dropped quoted booleans

- **Found by** an independent model's test of queries.
- **Symptom.** Under a template with `ignore_above`, a descending sort had no row with `"true"`.
- **Cause.** Booleans sort as 0 and 1, so the scan that narrows candidates must skip them. Its test missed a mixed conversion inside an adjusted one.
- **Fix.** `Conversion::may_yield_booleans` looks through the adjustment.
- **Cost**, by design: such a sort visits every matching row.
- **Test.** `tests/reproductions/quoted_boolean_sort_drops_hits.py`, and `crates/dunlin/tests/api/cursors.rs`.
