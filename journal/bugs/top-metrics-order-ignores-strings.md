# Orders and pipelines ignored strings of `top_metrics`

- **Found by** an independent model's test of queries.
- **Symptom.** Buckets stayed in key order, and `max_bucket` was null.
- **Cause.** A bucket path read only numbers, and took any other value for a gap.
- **Fix.** An `order` compares strings and addresses. A pipeline that meets one is a 400 that names the path.
- **Cost**, by design: as in a sort, the quoted numbers of a field of strings only are ordered as text.
- **Test.** `tests/reproductions/top_metrics_order_ignores_strings.py`, and `reads_strings_of_top_metrics` in `crates/dunlin/tests/api/aggregations.rs`.
