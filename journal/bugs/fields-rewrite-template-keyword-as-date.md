# `fields` rewrote a template's keyword as a date

- **Found by** an independent model's test of clients.
- **Symptom.** With `date_detection: false`, `2026-01-02` was returned as `2026-01-02T00:00:00.000Z`, and a value past `ignore_above` was returned.
- **Cause.** `FieldLister` ignored the options of an undeclared path.
- **Fix.** It applies both options.
- **Cost.** None by design.
- **Test.** `tests/reproductions/fields_rewrite_template_keyword_as_date.py`.
