# One `significant_terms` search through a filtered alias ended a searcher

- **Found by** an independent model's test of 0.5.0: `significant_terms_copies_alias_filter`.
- **Symptom.** 2,000 such aggregations through an alias of 20,000 terms took a searcher past 2,048 MB in 1.9 s.
- **Cause.** Each aggregation got a copy of the filter, and each survey pass another, outside any reservation.
- **Fix.** The request has the filter once, and a pass is created when it runs. The search now takes 82 MB, and 14 s for its 2,000 passes. Parsed alias filters are reserved.
- **Test.** `filter_is_not_copied_for_each_background`.
