# A stored async result keeps a deleted line (open)

- **Found by** a review of the guarantees. Its `keep_alive` can be renewed without end, so an erased line stays readable.
- **Failed attempt** (db901d32, 23120339). Each get of a result looked up the ids of its hits, and discarded the search if one was gone. It was undone:
  - A get took 82 to 352 ms instead of 0 to 7, on the `cloud` profile with 10 to 10,000 hits.
  - In a store outage the result got 503, as an independent model's test found (`stored_async_result_needs_shard_owner.py`), unless it was returned unchecked.
  - Among 600 concurrent gets of 10,000 hits, some got 503 in two of four runs of `test_concurrent_requests_stay_within_the_limit`. That cause is not proven: without the check it passed three of three runs on an idle machine, but failed when other work took its pinned cores.
  - Aggregated values of deleted lines stayed, and so did a replaced hit.
- **Next.** Let the holder check once for all gets, and only after a deletion in one of the result's indexes.
- **Test.** `async_result_keeps_deleted_line.py`, expected to fail.
