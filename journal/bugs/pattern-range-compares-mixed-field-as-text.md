# A range through a pattern compared a mixed field as text

- **Found by** a model's review of the reading of values under dynamic templates.
- **Symptom.** Under a template for keywords, a deletion of `stat*:<400` also deleted `"status": "-"`. Twins: a range without a field, and `<400` over a list of `fields`. No release had it.
- **Cause.** Only a `range` of a named field checked whether the field was mixed.
- **Fix.** Patterns inspect the keyword paths that they select, and read each mixed one as its name does. So does a comparison without a field name.
- **Cost.** By design, such a pattern reads all footers in the time range, and runs again if a selected field is mixed.
- **Test.** `tests/reproductions/pattern_range_compares_mixed_field_as_text.py`, and `compares_mixed_keywords_as_numbers` in `crates/dunlin/tests/api/field_types.rs`.
