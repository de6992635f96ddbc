# A daily histogram counted later days in a bucket whose date had run backward

- **Found by** an independent model's test of 0.5.0 (`backward_date_transition_merges_buckets`).
- **Symptom.** After a row in the repeated hour of St. John's, rows of the next seven weeks were counted on 6 November 2010.
- **Cause.** There the next midnight had passed once already, so `next_bucket` returned `i64::MAX`. Seven places took it as the end of the bucket's rows, and one more assumed that a row group whose ends share a bucket lies in it.
- **Fix.** `Rounding::find_span` returns a bucket with the time up to which it holds, which is at most the zone's next transition. Every path divides rows with it. `next_bucket` only lists keys.
- **Test.** `spans_agree_with_rounding_each_minute_around_zone_transitions`, `splits_days_where_the_date_runs_backward`.
