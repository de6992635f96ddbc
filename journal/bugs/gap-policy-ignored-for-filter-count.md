# Pipelines counted empty buckets for a sub-aggregation's `_count`

Found by an independent model's test of queries.

- **Symptom:** `avg_bucket` over `hours>errors>_count` gave 1.0 instead of 3.0. Every pipeline with a `gap_policy` was affected.
- **Cause:** any `_count` was exempt from gaps. In Elasticsearch only the bucket's own is.
- **Fix:** the exemption needs a path without steps.
- **Test:** tests/reproductions/gap_policy_ignored_for_filter_count.py
