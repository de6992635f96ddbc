# A range compared a dynamic template's keywords as numbers

- **Found by** an independent model's test of clients.
- **Symptom.** Under the ECS template, `version >= "2.0"` found neither `2.0.1` nor `2.4.0`.
- **Cause.** Bounds that spell numbers always compared numbers, and other strings were absent.
- **Fix.** Keywords compare as text, and plain numbers as numbers. A mixed field keeps the old reading, and so do bounds in epoch milliseconds or in a date `format`, which would otherwise match a `-` among dates.
- **Cost.** By design, such a range runs twice on a mixed field.
- **Test.** `tests/reproductions/template_keyword_range_compares_numbers.py`, and `compares_template_keywords_as_text` in `crates/dunlin/tests/api/field_types.rs`.
