# `_delete_by_query` continued in the index that replaced its own

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** While the request's node was paused, `orders` was replaced by an alias of `orders-v2`. The request then deleted 80,000 to 90,000 documents there that did not match.
- **Cause.** Deletes addressed their index by name. Their condition is a sequence number and an epoch, which two shards can share.
- **Fix.** Their target is pinned to the UUID that the point in time read (`AutoCreate::RequireUuid`). Once that index is gone, the request stops with 404.
- **Cost.** None.
- **Test.** `tests/reproductions/delete_by_query_continues_in_replacement_index.py`, and `pinned_target_never_resolves_to_replacement`.
