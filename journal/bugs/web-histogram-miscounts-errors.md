# The web page's histogram miscounts errors

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** A bar omits an error if 20 other levels are more frequent, or if `level` is empty beside `severity: error`. It counts a line with two error levels twice.
- **Cause.** `createLevelAggregations` counts values with `terms` of size 20, and uses the next level field only if the previous one is missing.
- **Also.** Numeric levels, such as pino's 50, were never errors.
- **Fix.** A `filters` aggregation counts lines. Its queries and the colour of a line come from one table in `levels.js`. A `regexp` on `.keyword` reads a value of any type.
- **Wrong guess.** That alone gave 0 errors for an alias of a `long`, which has no `.keyword`. A lenient query on the bare field covers it.
- **Limit.** The scales of numeric levels conflict: 40 is a warning in pino and an error in Python. The table follows pino. Python's `levelname` takes precedence over `level`, so only a bare 40 from Python is a warning.
- **Tests.** `web_histogram_miscounts_errors.py`, `test_counts_numeric_levels`, `test_counts_the_levels_of_python`.
