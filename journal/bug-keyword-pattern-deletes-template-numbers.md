# A pattern of `.keyword` fields deletes numbers as text (open)

- **Found by** an independent model's test of 3785e64.
- **Symptom.** With a template from `long` to `long` before one for `labels.*`, a range above 30 on `labels.*.keyword` deleted the number 5. 0.3.0 does so too; ee84b13 did not.
- **Cause**, from the code: since 3785e64 the field stays undeclared, so the pattern selects its implicit `.keyword`.
- **No fix was tried.** That commit stays, since [its bug](bug-numbers-get-later-multi-fields.md) widened deletions that name one field.
- **Test.** `keyword_pattern_deletes_template_numbers.py`, in `tests/reproductions` and expected to fail.
