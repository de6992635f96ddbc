# The ES|QL view omits rows without a notice

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** A day's chart lacked its newest 7 hours, and a week's had no dates. `NOW() - 7 days` under the form's last hour gave 0 rows.
- **Cause.** The default query had buckets of a minute and the default limit of 1,000 rows. The form's range is the request's `filter`.
- **Fix.** The default query's bucket follows the range, so that it has at most 2,000 rows. A hint names a time series that reaches its `LIMIT`, and the form's range if the query has a time condition or no row. An axis has the date at its first tick of each day.
- **Cost.** The hint about the range also appears if the query's own is narrower.
- **Test.** `test_default_esql_query_covers_the_range`, `test_explains_that_the_form_narrows_esql`.
