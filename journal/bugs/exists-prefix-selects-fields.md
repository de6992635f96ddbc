# `_exists_:v*` selected fields by prefix

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** The query matched and deleted the documents with a field that starts with `v`. OpenSearch matches none.
- **Cause.** `build_leaf` read any term after `_exists_:` as a field pattern, also one with an unescaped wildcard.
- **Fix.** Such a term is a wildcard on a field named `_exists_`. A deletion that negates it gets 400, since an existing `NOT _exists_:v*` would now take every document. A stored alias filter keeps its meaning, so a new one is refused.
- **Cost.** A search that relied on the prefix must write `_exists_:v\*`.
- **Test.** `tests/reproductions/exists_prefix_selects_fields.py`, and `stored_alias_filter_keeps_exists_pattern` in `dunlin-dsl`.
