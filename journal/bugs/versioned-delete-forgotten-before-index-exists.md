# A versioned delete on a missing index was forgotten

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** `delete X version 5` on a missing index, and then `index X version 4`, stored the deleted document. OpenSearch answers 409.
- **Cause.** No delete created its index, so nothing kept the version.
- **Fix.** A delete with an external version creates its index, within the key's `max_indexes`.
- **Cost.** Such a delete gets `"result": "not_found"` instead of `index_not_found_exception`, with the same status.
- **Test.** `tests/reproductions/versioned_delete_forgotten_before_index_exists.py`, and `creates_index_only_for_delete_with_external_version`.
