# One damaged catalog entry stopped every index

- **Found by** the design's own review, and reproduced by an independent model's test of the known limits.
- **Symptom.** After one byte of an index's entry changed in the bucket, shard 0 could not be taken over.
- **Cause.** The entries share the checksum of a head or a page, and had no second copy.
- **Fix.** The head and the pages of shard 0 hold their record twice, and a reader takes an intact copy. `verify` reports the damaged one.
- **Rejected.** Skipping the entry could shorten a retention or let a write create the index again, and a damaged length hides which entry it was.
  A second object cannot change atomically with the head.
- **Limit.** A missing object, damage to both copies, or a damaged log object or checkpoint still blocks shard 0 until it is restored.
- **Cost.** Those objects double in size, the pages also in their owner's memory. Pages have version 3.
- **Tests.** `damaged_entry_stops_catalog.py`, and `catalog_shard_is_served_with_a_damaged_byte_in_its_head_and_each_page` in `dunlin-indexer`.
