# `_field_caps` differed from the searched type

- **Found by** an independent model's test of queries.
- **Symptom.** It listed `@timestamp` as `date` under a template to `date_nanos`, and `fields` dropped its nanoseconds. A copied mixed field was `long` while it held only words.
- **Cause.** The description skipped date templates for `@timestamp`, and took a field with `dunlin_mixed_with` for a declaration, which the parser does not.
- **Fix.** `@timestamp` has the template's precision. A copied field is listed as it was put only until a document has it.
- **Cost.** None known.
- **Test.** `tests/reproductions/described_type_differs_from_searched_type.py`.
