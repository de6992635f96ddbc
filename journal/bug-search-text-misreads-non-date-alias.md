# `dunlin search` misreads a `@timestamp` alias whose target is no date (open)

- **Found by** an independent model's test of `dunlin search`.
- **Symptom.** For a `long` in milliseconds, the text output starts with a time in 1970. For a `double` or a `keyword`, the command fails with `the cluster's response is invalid`.
- **Cause.** `Hit::sort` requires an integer, and reads it as nanoseconds. A response does not name the type of a sort value.
- **Rejected**, from the design. The [rule for CSV](bug-search-misreads-alias-of-epoch-milliseconds.md) would hide true times in 1970, and helps neither a `double` nor a `keyword`. A fix needs each index's mapping, and cursors and contexts for values of any type.
- **Test.** `tests/reproductions/search_text_misreads_non_date_alias.py`.
