# `5*` without a field matched the numbers of a mixed field

- **Found by** an independent model's run of the differential test, at seed 8802.
- **Symptom.** `5*` found `status` 502 once any document quoted a status. OpenSearch skips numeric fields.
- **Cause.** The rule that a mixed field without a word counts as numeric applied to words, but not to patterns.
- **Fix.** A pattern of digits on all fields skips the plain numbers of such a field. `status:5*` still reads it.
- **Cost.** None known. OpenSearch does find these values if the field's first one was quoted.
- **Test.** `tests/reproductions/scalar_texts_differ_by_quoting.py`.
