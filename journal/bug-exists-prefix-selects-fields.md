# `_exists_:v*` selects fields by prefix (open)

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** The query matches and deletes the documents with a field that starts with `v`. OpenSearch matches none.
- **Cause.** `build_leaf` reads any term after `_exists_:` as a field pattern, also one with an unescaped wildcard.
- **Rejected fix.** If it matched nothing, an existing deletion by `NOT _exists_:v*` would take every document. Refusing it in deletions was not tried.
- **Test.** `tests/reproductions/exists_prefix_selects_fields.py`, an expected failure.
