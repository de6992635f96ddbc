# `yyyy-MM` beside an ISO 8601 format read no month

- **Found by** an independent model's review of date templates.
- **Symptom.** Under a template with `yyyy-MM||strict_date_optional_time`, `2026-03` was no date.
- **Cause.** The test for an abbreviated ISO 8601 time looked at the whole format.
- **Fix.** It looks at each alternative.
- **Cost.** None known.
- **Test.** `month_template_format_is_ignored.py` in `tests/reproductions`.
