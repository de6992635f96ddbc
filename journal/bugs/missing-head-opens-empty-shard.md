# A shard whose head was missing was served as empty

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** One head was deleted from a stopped cluster's bucket. `verify` passed, health was green, a search had 0 of 100 hits, and the first
  commit overwrote an old data object, since the epoch restarted at 1.
- **Cause.** A missing head was taken for a new shard. `verify` checked only the heads that it listed.
- **Fix.** A shard is new only if it has no claim marker and no data object (`missing_head.rs`). The marker, `meta/claims/{shard}`, is written after
  the first head and before the first acknowledgement, so it covers data that is only in the log or in the head. For shard 0, a data object or
  a log record of any shard counts too, which covers a copy without `meta/`. `verify` also reports a shard that only the log names.
- **Twin,** from a model's review while fixing it: the stream sweep took a missing or unlisted head for one that names no stream, and deleted
  that shard's log. It now reads the head of every known shard, and stops at a lost one.
- **Older buckets** have no markers, so the log is searched too until shard 0 has one. Its owner first writes those of all shards in the log.
- **Rejected.** Searching the log before every new shard's claim reads an object of every stream. A cluster that doubles would do so for each new shard.
- **Limit.** Nothing shows the loss if both the head and the marker are missing, and the shard has no data object. In a bucket without markers that leaves only what
  a head holds by itself, such as the templates of a cluster without documents. `verify` still reports a shard that the log names.
- **Cost,** by design: a shard's first claim takes three more round trips, with 8 listings, and waits for a data prefix that does not answer. In a new bucket it takes
  four, and that of shard 0 five, and it waits for the log prefixes too. Every later claim sends one PUT in the background. No record format changed.
- **Tests.** `tests/reproductions/missing_head_opens_empty_shard.py`, and `missing_objects.rs` in `dunlin-indexer`.
