# A damaged segment gave item errors that a retry would end

- **Symptom.** An item whose `_id` needed a missing or damaged segment got an item error, although restoring the object ends it. Clients dropped the line.
  Syslog shippers got an error for the whole bulk instead, after its other lines were stored: 5 copies in 5 attempts.
- **Cause.** [An earlier fix](corrupt-read-fails-bulk-items.md) isolated the damage by item, since the bulk's other shards had already logged their parts.
- **Fix.** A batch fails as a whole again. If a bulk with ids has several batches, the router first sends each owner only the ids, as a dry run. So a 500 for damage has stored nothing.
- **Rejected**, from the design. A retryable item status: rsyslog and syslog-ng read none. A dry run only for bulks that mix items with and without ids: it saves the cost below
  for most shippers, but a retry of the others would see its own conflicts. A dry run only once an owner knows of damage: the first bulk discovers it.
- **Cost**, by design. Such a bulk takes one more round trip, and each id is sent and looked up twice. Bulks without ids, or for one shard, cost nothing more.
  A shipper repeats the whole bulk until the object is restored or its index is deleted.
- **Limit.** Damage that begins between the two passes, or lies past 64 MiB of updated sources, gives 503 with some items stored.
- **Tests.** `write_that_needs_a_damaged_segment_stores_nothing_on_any_shard` in `dunlin-router`, and `damaged_segment_fails_only_the_writes_that_need_it` in `dunlin-indexer`.
