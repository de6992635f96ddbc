# A template for booleans or dates kept numbers from a later template

- **Found by** a model's review of the reading of values under dynamic templates.
- **Symptom.** After `boolean` to `boolean`, a template `*` to `keyword` left numbers as numbers. No release had it.
- **Cause.** The first template was stored as a rule for numbers, and any such rule limits a later template to strings.
- **Fix.** A template that keeps its values' kind and selects no number is not stored as a rule, as in 0.3.0.
- **Cost.** No format change.
- **Test.** `tests/reproductions/boolean_template_disables_keyword_template.py`. Dates were [fixed later](date-template-loses-to-keyword-template.md).
