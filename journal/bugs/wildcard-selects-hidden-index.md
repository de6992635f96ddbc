# A key's wildcard selected a hidden index

- **Found by** an independent model's test of keys and limits.
- **Symptom.** For a key that was granted a hidden index by its exact name, `acme-*/_delete_by_query` deleted from it.
- **Cause.** The API replaced the wildcard with its intersection with the grant, which was an exact name. The same happened with a grant of an alias, and with one that starts with a dot, since such a pattern includes hidden indexes.
- **Fix.** The catalog gets the client's term and the key's patterns apart, and decides from the term whether hidden indexes count.
- **Cost.** See [the alias leak](alias-added-to-every-index.md).
- **Test.** `tests/reproductions/wildcard_selects_hidden_index.py`; `skips_hidden_indexes_for_every_grant` in the API tests.
