# A `composite` below `terms` and `filter` lost buckets

Found by an independent model's test of queries.

- **Symptom:** later parent buckets got an empty list, although they had documents.
- **Cause:** a composite keeps one page for all parent buckets, and only its direct parent was checked.
- **Fix:** any multi-bucket ancestor gives a 400, as in Elasticsearch.
- **Test:** tests/reproductions/composite_below_terms_and_filter_loses_buckets.py
