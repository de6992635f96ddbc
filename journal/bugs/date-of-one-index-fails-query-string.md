# One index's date failed a query string's range in all indexes

- **Found by** an independent model's test of the check of date bounds (`date_in_other_index_fails_query_string`).
- **Symptom.** `release:>v2` on a wildcard got 400 because one index's first `release` was a date.
- **Cause.** Each index decided by itself whether a bound must be a date.
- **Fix.** The binding marks a field that is a date in only some indexes, and its range stays lenient.
- **Test.** `date_of_one_index_does_not_fail_a_text_range_in_another`.
