# `_delete_by_query` answered 429 after deleting

- **Found by** an independent model's check of request histories.
- **Symptom.** A key with `searches_per_second: 1` got a 429 after 20,000 documents were deleted. A client that retries it exceeds `max_docs`.
- **Cause.** Each page counted against the key's rate at the request's arrival time, and any refusal was returned unchanged.
- **Fix.** The request counts as one search. A page that a searcher refuses is repeated for up to 80 s, as deletes already were. A refusal after the
  first deletion becomes a 503. The writes of all shards are awaited, so the reported count is complete and an unknown outcome is not hidden by another shard's refusal.
- **Cost**, by design: the keep-alive of its point in time is 200 s instead of 120 s, to cover both waits.
- **Test.** `tests/reproductions/delete_by_query_429_after_deleting.py`, and `crates/dunlin/tests/api/deletions.rs`.

The same model suspected that a disconnected request never closes its point in time, which then counts against `max_open_scrolls`. That was so.
A guard now closes it, also if a client disconnects while any context is being registered (`closes_the_context_of_a_disconnected_deletion`).
