# Shards refused writes after two stores begin to refuse uploads at once

- **Found by** a model's work on [the fix for stores that fail in turn](stream-moves-between-refusing-stores.md).
- **Symptom.** The two of three stores without `meta/` answered every PUT with 500. Writes to 5 and to 10 of 20 indexes still got 429 after 120 s, and the health was red. The working store held two of the four log prefixes.
- **Cause.** A stream with both stripes in the failing stores was not replaced. No successor could fence it, and its owner could not release a shard, since every commit waited for the log. Two failing prefixes of one store did the same.
- **Fix.** A final head holds every logged record, so its swap makes them durable and a release needs no log. A commit that waits for the log is merged into the final one.
  A stream whose two prefixes fail two rounds of probes, while another passes, is replaced, and its shards are released to the new one. An ejected indexer releases its shards in the same way.
- **Safety.** The model now releases at any time, with the unconfirmed records, and finds no violation. A head that omits them does lose a write (`ReleaseOmitsUnconfirmedRecords`).
- **Result.** With real processes, 3 of 5 runs failed before and 0 of 5 after. In virtual time a write ends within 9 s if the prefixes refuse uploads, and 18 s if only their uploads hang.
- **Cost.** Those shards serve no read during their final commit. If only one of the four prefixes works, a stream keeps one failing stripe, and so cannot be taken over.
- **Tests.** `shards_leave_a_stream_whose_prefixes_both_fail` and `release_includes_a_commit_that_waits_for_the_log`.
