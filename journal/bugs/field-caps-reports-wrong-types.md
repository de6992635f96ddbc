# `_field_caps` reported wrong types

- **Found by** an independent model's test of clients.
- **Symptom.** A template for numbers was ignored, an alias of a multi-field had the type `alias`, and one `"-"` makes a numeric field `text`.
- **Cause.** The description knew only templates for strings and only top-level targets. Kinds come from footers, which do not tell a placeholder from text.
- **Fix.** The description applies templates for numbers and follows aliases. A mixed field is `text` only if a live row has a string that is no placeholder, number, boolean or date.
- **Cost.** A second search for an index with mixed fields, which reads their strings.
- **Test.** `describes_number_templates_and_aliases` in `crates/dunlin/tests/api/field_types.rs`. `tests/reproductions/field_caps_reports_wrong_types.py` has all three cases.
