# A request that can never fit got 429 on an idle node

- **Found by** an independent model's test of 0.5.0: `oversized_request_gets_429_on_idle_node`, `oversized_esql_query_gets_429_when_idle` and `large_bulk_with_pipeline_always_gets_429`.
- **Symptom.** A search with 4,000 aggregations, an ES|QL `INLINE STATS` and a 39 MiB bulk with a pipeline got 429 on every attempt, with no other request. Shippers repeat that for ever.
- **Cause.** The budget compared one reservation with the idle share, and took the request's other reservations for those of other requests.
- **Fix.** Each request has an identity, which its task, its pool jobs and its calls inherit (`request_identity.rs`). The budget sums a request's reservations, and
  says 400 if that sum exceeds the idle share. A write does not wait for its own reservations. What its pipelines produce may take one further share, and then gets 413.
  Buffered writes and queued responses are detached from their request, since waiting frees them. Each search of an `_msearch` is a request of its own.
- **Tests.** `a_request_is_overloaded_only_by_memory_that_it_does_not_hold` and `a_write_does_not_wait_for_its_own_reservations`.
