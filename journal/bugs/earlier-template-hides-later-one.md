# A template for one JSON type hid a later one from other values

- **Found by** independent models' comparisons with OpenSearch and with fc6d7ea.
- **Symptom.** After `string` to `keyword`, the numbers of a template to `epoch_second` were milliseconds, so a deletion before 2022 took a line of 2026. After `double` to `float`, a template to `keyword` let `1.1` match and delete `"1.10"`.
- **Cause.** A path's template was chosen by the path alone. Elasticsearch also uses its first value.
- **Fix.** If such templates may overlap, the root first finds the kinds of live values at their paths, in the search's snapshot and time range. It declares each field that a later template takes, in a copy of the mapping. 63 requests on three such mappings then equalled OpenSearch's answers.
- **Rejected.** Choosing for each value would make the 2 among floats a keyword. Refusing the path was built first, but also refused paths of strings.
- **Cost.** A search that reads such a path takes more passes, and never runs shard by shard. The first version [depended on the search](template-choice-depends-on-search.md).
- **Test.** `float_template_disables_keyword_template.py` and `string_template_hides_later_template_for_numbers.py` in `tests/reproductions`.
