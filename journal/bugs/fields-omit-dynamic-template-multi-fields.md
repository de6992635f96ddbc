# `fields` omitted a dynamic template's multi-fields

- **Found by** an independent model's test of queries.
- **Symptom.** `fields`, `docvalue_fields` and `collapse` returned no value for `host.raw`.
- **Cause.** `FieldLister` listed only declared multi-fields.
- **Fix.** It lists the template's too. Highlighting uses the same list.
- **Cost.** None by design.
- **Test.** `tests/reproductions/fields_omit_dynamic_template_multi_fields.py`.
