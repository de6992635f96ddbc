# A request ran after its key's invalidation was answered

- **Found by** an independent model's test of keys and limits.
- **Symptom.** A request whose body was withheld for 40 s read a later document, and deleted an index.
- **Cause.** The key was checked only before the body, and between the parts of a streamed response.
- **Fix.** It is checked again after the body, before a read's response and each of its parts, before each search and write of `_delete_by_query`, and before each repeat of an rsyslog write.
  A change that is already on its way to a shard is not cancelled: a 401 would hide that it was applied, and a key could not invalidate itself.
- **Cost.** By design, not measured: up to two more look-ups in the node's key cache for each request. A read during which the catalog becomes unreachable for 5 s gets 503, as a new request does.
- **Test.** `tests/reproductions/request_outlives_key_invalidation.py`; `delete_by_query_outlives_key_invalidation.py`; `refuses_body_that_ends_after_invalidation` and `invalidates_the_calling_key` in the API tests.
