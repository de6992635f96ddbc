# `5031*` missed quoted identifiers beside one plain number

- **Found by** an independent model's review of [an earlier fix](bug-digit-prefix-matches-mixed-numbers.md).
- **Symptom.** After one plain 0, `5031*` without a field missed `"50317788"`.
- **Cause.** That fix skipped the whole mixed field.
- **Fix.** It skips only the plain numbers.
- **Cost.** `5*` finds a quoted `"502"` among plain statuses. OpenSearch does only if the first value was quoted, so one search of the differential test's seed 8802 differs again (`digit_prefix_ignores_first_value.py`, an expected failure). `false*` likewise finds a quoted `"false"` among plain booleans.
- **Test.** `digit_prefix_misses_quoted_identifiers.py` in `tests/reproductions`.
