# `require_alias` refused deletes

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** With `_bulk?require_alias=true`, a delete that named an index got 404, which clients read as "already deleted". The document stayed.
- **Cause.** `find_target` tested the flag before the kind of action.
- **Fix.** The flag does not apply to deletes, as in OpenSearch.
- **Cost.** None.
- **Test.** `tests/reproductions/require_alias_refuses_delete.py`, and `creates_index_only_for_delete_with_external_version`.
