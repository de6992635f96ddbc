# `_field_caps` can differ from the searched type (open)

- **Found by** an independent model's test of queries.
- **Symptom.** It lists `@timestamp` as `date` under a template to `date_nanos`, and a copied mixed field as `long` while it holds only words.
- **Cause.** Not traced.
- **No fix was tried.**
- **Test.** `described_type_differs_from_searched_type.py`, an expected failure.
