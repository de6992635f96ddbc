# A number in an array of strings added no position gap

- **Found by** a model's comparison with OpenSearch (`undeclared_field_has_no_fixed_type`).
- **Symptom.** `"a b"` with a slop of 150 matched `["a", 7, "b"]`. A `term` for a word among dates in a template's format got 200.
- **Cause.** Each type has its own column, and columns keep no order between them. A word was checked only if it resembled a date.
- **Fix.** A phrase whose slop can span values reads the source of those candidate rows that have several strings beside another column. Such a `term` gets 400.
- **Second fix.** `"a 7"` with a slop of 150 missed `["a", 7]`, since filters, row keys, directories and letter pairs assume that all tokens of a phrase are in one string column.
  Instead of changing those, such a phrase also gets a computed filter on the rows that have a number or a boolean (`plan/mixed_phrase.rs`). Those matches score 0. A phrase with a slop under about 100, or without such a token, costs nothing more.
- **Test.** `undeclared_field_has_no_fixed_type.py`, `sloppy_phrase_spans_the_strings_and_numbers_of_an_array`.
