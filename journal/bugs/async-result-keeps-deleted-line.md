# A stored async result kept a deleted line (partly open)

- **Found by** a review of the guarantees. Its `keep_alive` can be renewed without end, so an erased line stays readable.
- **Failed attempt** (db901d32, 23120339). Each get of a result looked up the ids of its hits, and discarded the search if one was gone. It was undone:
  - A get took 82 to 352 ms instead of 0 to 7, on the `cloud` profile with 10 to 10,000 hits.
  - In a store outage the result got 503, as an independent model's test found (`stored_async_result_needs_shard_owner.py`), unless it was returned unchecked.
  - Among 600 concurrent gets of 10,000 hits, some got 503 in two of four runs of `test_concurrent_requests_stay_within_the_limit`. That cause is not proven: without the check it passed three of three runs on an idle machine, but failed when other work took its pinned cores.
  - Aggregated values of deleted lines stayed, and so did a replaced hit.
- **Fix.** The holder searches for the hits by id and compares their sequence numbers, and the UUIDs of all searched indexes. If one is gone, it drops the result, and the get has 404. One check serves all gets that arrived before it.
  It searches the hits' time range, and then all times for those that it missed, since a range on an aliased `@timestamp` selects other rows. A get that waits for the search's end is not checked.
- **Rejected** without a run:
  - Checking only after a deletion. A view shows deletes only until a merge, so it cannot show that none happened.
  - Real-time gets, as in the failed attempt. Outside the id window a get returns the older of two rows, which would look like a replacement.
- **Failed attempt for aggregated values.** A client-side prototype ran a `terms` search again on a real cluster, after each of five changes. No rule was right for all, so none went into the holder:

  | Drop the result if | Deletion | Deletion and a new line | Overwrite | Only new lines |
  |---|---|---|---|---|
  | The count of matches is lower | Found | Missed | Missed | Kept |
  | A key is missing, or anything differs | Found | Found | Found | Wrongly dropped |

  The count also drops a result after the deletion of a line whose key remains. It would be exact with a bound on each shard's sequence numbers, which queries lack. Even then, by reading, each expired line would end a result that covers the oldest data.
- **Cost.** Median of five gets on three shared cores and a local store, with 500,000 lines: 5 ms for 10 hits, 93 ms for 10,000, and 57 ms for 450 hits in 150 indexes. In a store outage six gets took up to 0.84 s.
  A client must submit the search again after a hit is replaced or has expired. The hits' ids count against the memory for results.
- **Open.**
  - A check that fails, is stale or partial, or takes over 3 s lets the result pass. Refusing it would bring back the 503 in an outage.
  - Aggregated values stay. Only running the search again, which can take an hour, shows whether a deleted line contributed. Dropping a result after any deletion would end every result of an index with updates.
- **Tests.** `async_result_keeps_deleted_line.py`. `async_result_keeps_aggregated_value.py` is expected to fail.
