# A failed opening of a scroll waited for two timeouts

- **Found by** an independent model's test of coordination, as an untraced lead. Another model reproduced it.
- **Symptom.** On a searcher that was cut off from the catalog's owner, opening a scroll got no response for 45 s.
- **Cause.** Reads go through another searcher, but the write of the scroll's record does not, and fails after 30 s. The request then waited another 30 s for the deletion of that record.
- **Fix.** A request waits at most 2 s for the closing of its own context, which continues in the background. That covers points in time and `_delete_by_query` too. The opening got 503 after 32 s.
- **Cost.** If the catalog is slow, the record of a closed context can outlast the response.
- **Not built.** Forwarding the record's write. Such a node reports that it is not ready, and its other writes to that indexer fail too.
- **Test.** `tests/reproductions/failed_scroll_opening_waits_twice.py`.
