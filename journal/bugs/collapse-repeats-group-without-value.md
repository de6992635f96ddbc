# `collapse` repeated the group without a value

- **Found by** an independent model's test of queries.
- **Symptom.** With a sort's `missing` and a keyword in one of two indexes, paging returned that group twice.
- **Cause.** Each index read `missing` in its own type.
- **Fix.** Beside a keyword, `missing` is a string in every index.
- **Cost.** None.
- **Test.** `tests/reproductions/collapse_repeats_group_without_value.py`.
