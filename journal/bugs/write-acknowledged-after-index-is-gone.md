# A write was acknowledged into an index that was reported gone

- **Found by** an independent model's test of recorded histories under faults.
- **Symptom.** The catalog's owner could not reach the index's shard. `DELETE /logs` got 503, and its retry 404. A later write through a node with a cached entry got 201, and was deleted when the link returned.
- **Cause.** Names, wildcards and aliases stopped resolving once `is_deleting` was durable, before the shards had logged the deletion.
- **Fix.** The index and its aliases resolve until the record is removed. So a repeated deletion, of a data stream too, waits for the first. A write that resolves the name waits, as a creation does. A get or search that learns of the deletion from one shard answers only once the catalog has completed it. A wildcard search omits the index and waits after it has run, since waiting before each attempt could exhaust the attempts during a series of deletions.
- **Later.** The write was still lost after the 503, until [shards logged the intent first](failed-deletion-erases-later-writes.md).
- **Rejected.** Answering every look-up that matches the index with `Unavailable`: one stuck deletion would fail listings, usage collection and relayed batches.
- **Cost.** By design, not measured: a search or get that meets a deletion waits about one log round. If one shard has logged a deletion and another cannot, searches that include the index get 503 until it can. No stored format changed.
- **Test.** `tests/reproductions/write_acknowledged_after_index_is_gone.py`; `index_exists_until_every_shard_has_logged_its_deletion` in `dunlin-catalog`; `searches_and_gets_succeed_during_deletions` in the API tests.
  `deletion_resumes_after_failover_and_blocks_recreation_until_logged` asserted that the wildcard omits the index, and now asserts that it includes it.
