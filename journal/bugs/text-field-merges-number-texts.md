# A text field compared unquoted numbers as floats

- **Found by** an independent model's test of queries.
- **Symptom.** `1.10` found `1.1`, and a deletion of one 20-digit id deleted three documents.
- **Cause.** Beside the tokens, a query compared numeric values.
- **Fix.** It compares the source text.
- **Cost.** The numbers of a text field are tested one distinct value at a time. That was not timed.
- **Test.** `tests/reproductions/text_field_merges_number_texts.py`.
