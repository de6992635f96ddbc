# A tenant's alias was added to every index

- **Found by** an independent model's test of keys and limits.
- **Symptom.** `PUT /acme-tmp-*/_alias/acme-all`, sent while the last match was being deleted, added the alias to every index of the cluster. The key then read and deleted another tenant's documents.
- **Cause.** The expression was resolved three times: to check that it had an index, to list the names, and in the catalog's transaction. The second found none. The names were joined to an empty string, which the catalog read as `*`.
- **Fix.** The API no longer rewrites an expression. It sends the key's patterns (`NameScope`) with it, and the catalog expands, restricts and checks it for emptiness on one state. An alias action lists UUIDs. The transaction refuses an empty list, and any index or alias outside the scope. An empty expression names no index, for quotas too.
- **Cost.** Three messages changed; no stored format did. By design, not measured: a key's wildcard lookup carries its patterns, and takes one call instead of up to one per exact grant and two more. A list with a forbidden name and `ignore_unavailable` now needs the catalog.
- **Test.** `tests/reproductions/alias_added_to_every_index.py`; `alias_action_changes_only_its_uuids_within_the_scope` and `scope_selects_the_names_that_both_patterns_match` in `dunlin-catalog`.

A search that meets a deleted index resolves its expression again, with the same scope. Read for the same mistakes, with none found:
shard reports, refreshes and expunges of an empty list; stored bytes of a key without write patterns; key invalidation with empty `ids`; gets;
usage tables; closing an empty list of scrolls or points in time.
