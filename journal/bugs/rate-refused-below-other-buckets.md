# `rate` was refused below other buckets

- **Found by** an independent model's test of queries.
- **Symptom.** `rate` got a 400 below a `terms` inside a `date_histogram`, and in a `composite`.
- **Cause.** Validation and finalization knew only the direct parent.
- **Fix.** Both pass down the nearest date bucket: a `date_histogram`, or a composite's only such source.
- **Cost**, by design: none.
- **Test.** `tests/reproductions/rate_refused_below_other_buckets.py`, and `computes_nested_rates` in `crates/dunlin/tests/api/aggregations.rs`.
