# A later dynamic template overrode an earlier one for numbers or dates

- **Found by** an independent model's test of queries.
- **Symptom.** After `long` to `long`, a template `labels.*` to `keyword` made numbers keywords, so `>= 100` matched 5.
- **Cause.** Templates that keep a value's type were dropped or skipped when a path's template was chosen.
- **Fix.** Those for numbers are kept, and limit a later text or keyword template on their paths to strings. The stored rule cannot list dates or booleans, so all values other than strings then keep their types, also those that the earlier template does not select. Refusing the combination would stop shippers from installing such a template.
- **Cost.** No format change. An index keeps the old reading if its only earlier templates are for dates or booleans.
- **Test.** `tests/reproductions/later_dynamic_template_overrides_typed_one.py`, and `applies_earlier_typed_templates` in `crates/dunlin/tests/api/field_types.rs`.
