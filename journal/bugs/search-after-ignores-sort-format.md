# `search_after` ignored `epoch_millis`

- **Found by** an independent model's test of the read path.
- **Symptom.** Paging returned 2 of 6 documents, or never ended.
- **Cause.** That of [the sort's `format`](formatted-sort-value-breaks-search-after.md).
- **Fix.** The same.
- **Cost**, by design: the same.
- **Test.** `tests/reproductions/search_after_ignores_sort_format.py`.
