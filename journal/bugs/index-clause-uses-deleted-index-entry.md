# A clause on `_index` used the entry of a deleted index

- **Found by** an independent model's test of the core.
- **Symptom.** After an alias replaced an index of its name, `must_not: {term: {_index: NAME}}` deleted the documents that it excluded.
- **Cause.** Exact names came from the node's cache, and no shard checks an index that is not searched.
- **Fix.** The names are always checked with the catalog.
- **Cost.** A search with an exact name on `_index` takes one batched catalog look-up, as one through an alias does.
- **Test.** `tests/reproductions/index_clause_uses_deleted_index_entry.py`.
