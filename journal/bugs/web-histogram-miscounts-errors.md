# The web page's histogram miscounts errors (open)

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** A bar omits an error if 20 other levels are more frequent, or if `level` is empty beside `severity: error`. It counts a line with two error levels twice.
- **Cause.** `createLevelAggregations` counts values with `terms` of size 20, and uses the next level field only if the previous one is missing.
- **No fix was attempted.** A `filters` aggregation would count lines, but needs queries that equal `classifyLevel` for every mapping of four fields.
- **Test.** `web_histogram_miscounts_errors.py` is expected to fail.
