# Dates in a template's format accepted invalid literals

- **Found by** a model's comparison with OpenSearch.
- **Symptom.** `term` of `32.01.2026` and `lte: "zzz"` matched nothing instead of failing. A negated `terms` with one valid and one invalid date deleted the other documents. A deletion through a pattern refused `03.01.2026||-1d`.
- **Cause.** The field might have held words. The pattern's check knew only ISO 8601.
- **Fix.** Such a literal starts an inspection, and is a 400 if the field has dates and no word or number. A pattern whose paths all have formatted dates is checked only through those paths.
- **Cost.** Under such a template, a range of words inspects its field and runs twice. Not timed. As on any undeclared field, a search for a single word or number is no error.
- **Test.** `date_template_accepts_invalid_literals.py` in `tests/reproductions`.
