# A declared `text` field did not search plain numbers as words

- **Found by** an independent model's test of queries.
- **Symptom.** `match "404 500"` and `prefix "40"` missed `"message": 404`.
- **Cause.** Tokens were tested on string columns only, and plain values only against the whole query text.
- **Fix.** A token or pattern that could match a number or a boolean is also tested on the text of those columns. A float's text is its shortest form, as in a keyword.
- **Cost.** By design, one more leaf for each such token. It reads nothing unless the field has a numeric or boolean column.
- **Test.** `tests/reproductions/text_field_does_not_tokenize_numbers.py`, and `tokenizes_scalars_of_text_fields` in `crates/dunlin/tests/api/field_types.rs`.
