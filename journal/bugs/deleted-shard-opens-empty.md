# A shard whose objects were all deleted opened empty

- **Found by** a review of the fix for [missing heads](missing-head-opens-empty-shard.md).
- **Symptom.** After a drain, every key with the shard's number is deleted. `verify` passes, and searches succeed without the shard's lines.
- **Cause.** The log is the only trace whose keys do not name the shard, and the sweep deletes it.
- **Fix.** Before a sweep deletes a stream, it adds each shard with a committed operation to `meta/written-shards`. A listed shard without a head is blocked until it is restored or discarded, and `verify` names it.
- **Rejected.** A count of the claimed shards needs no swap, but would also block a shard that never had a write, whose loss is harmless.
- **Cost,** by design: one GET per sweep, which a drain waits for, and a swap if a shard is new to the list. A shard's first claim sends one more GET, beside another. A damaged or missing list counts as empty, and the next sweep rebuilds it.
- **Cost, measured:** with 1.5 s of latency on `meta/`, the first drain of five indexers timed out after 19.6 s, against 12 to 13 s before. The backup was still complete. With 0.7 s it took 10.4 s against 10.1.
- **Regression,** found by an independent model's test: a list that the store itself reported as damaged blocked new shards, every sweep and `verify`. It now counts as empty too, and a sweep deletes it first.
- **Limit.** A bucket of an earlier release has no list until the first sweep.
- **Test.** `shard_whose_objects_are_all_deleted_stays_blocked_after_its_log_was_swept`, `sweep_replaces_a_list_of_written_shards_that_the_store_cannot_read`.
