# A stored async result kept a deleted line (partly open)

- **Found by** a review of the guarantees. Its `keep_alive` can be renewed without end, so an erased line stayed readable.
- **Fix.** The result is stored with the ids of its hits. Each get of it looks them up, without sources. If one is gone, or its index is, the search is discarded and gets 404, as a scroll of a deleted index does.
- **Cost.** A get of a result with hits asks their owners. On the `cloud` profile, with 200,000 rows and 10 to 10,000 hits, it took 82 to 352 ms instead of 0 to 7 (five gets each). Results without hits, and the status, are unchanged.
- **Open.** Aggregated values of deleted lines stay, and so does a replaced hit. Discarding a result at any change of its indexes would make async searches of updated indexes useless.
- **Test.** `tests/reproductions/async_result_keeps_deleted_line.py`.
- **Regression,** found by an independent model's test and by CI: when that check failed, in a store outage or among 600 concurrent gets, the result got 503. After 3 s it is now returned unchecked, with a `Warning` (`stored_async_result_needs_shard_owner.py`). So a deleted hit stays readable while its owner does not answer.
