# A deleted document's id stayed in its shard's head

- **Found by** an independent model's test of long faults and stored bytes.
- **Symptom.** The id was in the head in clear text, for good on an idle shard, after an expunge and after its index was deleted.
- **Cause.** The removal of an expired tombstone was itself a recent change, whose key is the id. Only a rewrite of its page dropped it, and the
  expiry of a tombstone started no commit. A tombstone that had reached a page stayed there too.
- **Fix.** A removal is dropped unless its page holds ids. If it does, a commit rewrites that page, up to four at a time, and leaves the current ids in the head.
  A shard commits while either is pending, also for a head of an earlier release. A deleted index's tombstones expire at the next maintenance round.
- **Cost,** by design: one more commit on an idle shard. After a burst of deletes that reached the pages, up to four more page uploads per commit until those expire. No format changed.
- **Tests.** The timer scenarios `deleted-id-erased` and `deleted-id-erased-under-writes`, and `erasure.rs` in `dunlin-indexer`.
