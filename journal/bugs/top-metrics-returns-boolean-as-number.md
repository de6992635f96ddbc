# `top_metrics` returned a boolean as a number

- **Found by** an independent model's test of queries.
- **Symptom.** An undeclared `true` came back as 1.
- **Cause.** Metrics were read as sort values, in which booleans are 0 and 1. Only a declaration restored them.
- **Fix.** Metric columns keep booleans. The oracle of the property tests expected 0 and 1, and now expects booleans.
- **Cost**, by design: none.
- **Test.** `tests/reproductions/top_metrics_returns_boolean_as_number.py`.
