# A catch-all template took the dates of an earlier one

- **Found by** a model's review of dynamic templates.
- **Symptom.** After `date` to `date` and `*` to `keyword`, a range compared dates as text.
- **Cause.** No rule recorded a template for dates, and none could keep dates while it converted numbers.
- **Fix.** `RuleEffect::Dates` records it. The path is then undeclared with `ValueOptions::has_text_scalars`.
- **Cost.** Stored mappings have one more variant of `RuleEffect`, which earlier releases cannot decode. A metric on such a field reads its numbers, where it was refused.
- **Test.** `tests/reproductions/date_template_loses_to_keyword_template.py`, and `leaves_only_dates_to_an_earlier_template` in `crates/dunlin/tests/api/field_types.rs`.
