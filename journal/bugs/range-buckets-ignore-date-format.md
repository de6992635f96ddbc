# Range buckets were ordered without the field's date format

- **Found by** a model's reading of the code, and confirmed against OpenSearch.
- **Symptom.** Bounds such as `01/03/2026` kept the request's order, so `bucket_sort` kept other buckets.
- **Cause.** The parser ordered the ranges before any mapping was known.
- **Fix.** The root orders them by the declared format or that of the template.
- **Cost.** None known.
- **Test.** `range_buckets_ignore_date_format.py` in `tests/reproductions`.
