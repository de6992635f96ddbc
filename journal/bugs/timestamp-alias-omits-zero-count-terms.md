# One index with a `@timestamp` alias removed the others' zero-count terms

- **Found by** an independent model's test of 0.5.0 (`timestamp_alias_omits_zero_count_terms`).
- **Symptom.** `terms` with `min_doc_count: 0` and a time range lacked a silent host when a second index declared `@timestamp` as an alias.
- **Cause.** The listing pass was skipped if the union of the indexes' time ranges was unbounded.
- **Fix.** It is skipped only if each of them is.
- **Test.** `lists_zero_count_terms_beside_a_timestamp_alias`.
