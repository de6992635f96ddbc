# `5031*` missed quoted identifiers beside one plain number

- **Found by** an independent model's review of [an earlier fix](digit-prefix-matches-mixed-numbers.md).
- **Symptom.** After one plain 0, `5031*` without a field missed `"50317788"`.
- **Cause.** That fix skipped the whole mixed field.
- **Fix.** It skips only the plain numbers.
- **Cost.** `5*` finds a quoted `"502"` among plain statuses. OpenSearch does only if the first value was quoted, so one search of the differential test's seed 8802 differs again (`digit_prefix_ignores_first_value.py`, an expected failure). `false*` likewise finds a quoted `"false"` among plain booleans.
- **No rule on live rows can fix that.** After `200, 404, "502"` and after `"200", 404, "502"`, deleting the first document leaves equal rows, but OpenSearch finds `"502"` by `5*` only in the second index. A fix needs a stored first type for each path, on which all shards agree. It was not built.
- **Related.** `due:2026*` finds a plain 20260101 only if a searched index has a string in `due`. That is the documented rule: each search decides whether a field is mixed.
- **Test.** `digit_prefix_misses_quoted_identifiers.py` in `tests/reproductions`.
