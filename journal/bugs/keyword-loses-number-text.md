# A keyword held a reformatted float in place of a number's text

- **Found by** an independent model's test of queries.
- **Symptom.** `term` missed an unquoted `1.10` or a 23-digit id, `1.1` found `1.10`, and `terms` merged them.
- **Cause.** The text was printed from the stored 64-bit value.
- **Fix.** Such reads take each value's spelling from the shapes (`read/number_texts.rs`), which every segment version has. Storing a second column was rejected: it needs a new format, and leaves old segments wrong.
- **Cost.** No format change. Reading a numeric column as text also reads the group's shapes. If the column has an irregular spelling, each value is converted by itself. Neither was timed.
- **Test.** `tests/reproductions/keyword_loses_number_text.py`, and `keeps_the_text_of_numbers` in `crates/dunlin/tests/api/field_types.rs`.
