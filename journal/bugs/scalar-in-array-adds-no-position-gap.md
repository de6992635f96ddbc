# A number in an array of strings added no position gap

- **Found by** a model's comparison with OpenSearch (`undeclared_field_has_no_fixed_type`).
- **Symptom.** `"a b"` with a slop of 150 matched `["a", 7, "b"]`. A `term` for a word among dates in a template's format got 200.
- **Cause.** Each type has its own column, and columns keep no order between them. A word was checked only if it resembled a date.
- **Fix.** A phrase whose slop can span values reads the source of those candidate rows that have several strings beside another column. Such a `term` gets 400.
- **Limit.** A phrase with tokens in both a string and a number of one array, as `"a 7"` with a slop of 150, does not match. Filters, row keys, directories and letter pairs assume that all tokens of a phrase are in one string column. No fix was tried: `sloppy_phrase_omits_number_in_array.py` is expected to fail.
- **Test.** `undeclared_field_has_no_fixed_type.py`.
