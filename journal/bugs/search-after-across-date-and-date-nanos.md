# Each index read a cursor in its own type

- **Found by** an independent model's test of queries, and by another of the read path.
- **Symptom.** Paging `logs-*` over `date` and `date_nanos` gave 37 hits of 50, 32 of them distinct. `float` beside `double`, `long` beside `double`, and composite `after` skipped and repeated too.
- **Cause.** A hit showed its own index's unit, and every index converted the cursor to its own type.
- **Fix.** The root reads all mappings (`dunlin-query/src/cursor.rs`). One `date_nanos` index puts the key in nanoseconds. If types differ, no index rounds or converts a number of the cursor.
  In a key in nanoseconds, dates and plain numbers compare as the numbers that are shown, since the cursor cannot tell them apart.
- **Rejected.** Reading plain numbers as epoch milliseconds in a key in nanoseconds: numbers beyond the year 9999 would all tie.
- **Cost**, by design: the root and the response writer resolve each sort key once for each mapping. Sort values of `date` beside `date_nanos` change their unit. `SearchRequest` has new members.
- **Test.** `tests/reproductions/search_after_across_date_and_date_nanos.py`, `search_after_over_date_and_date_nanos.py` beside it, and the seeded property test in `crates/dunlin/tests/api/cursors.rs`, which fails on 0.3.0.
