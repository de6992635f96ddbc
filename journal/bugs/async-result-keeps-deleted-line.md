# A stored async result kept a deleted line (partly open)

- **Found by** a review of the guarantees. Its `keep_alive` can be renewed without end, so an erased line stayed readable.
- **Fix.** The result is stored with the ids of its hits. Each get of it looks them up, without sources. If one is gone, or its index is, the search is discarded and gets 404, as a scroll of a deleted index does.
- **Cost.** A get of a result with hits needs their owners, and so the store. On the `cloud` profile, with 200,000 rows and 10 to 10,000 hits, it took 82 to 352 ms instead of 0 to 7 (five gets each). Results without hits, and the status, are unchanged.
- **Open.** Aggregated values of deleted lines stay, and so does a replaced hit. Discarding a result at any change of its indexes would make async searches of updated indexes useless.
- **Test.** `tests/reproductions/async_result_keeps_deleted_line.py`.
- **Open regression,** found by an independent model's test: in a store outage that check fails, so a result with hits gets 503 (`stored_async_result_needs_shard_owner.py`). Returning it unchecked could show a deleted line without a label.
