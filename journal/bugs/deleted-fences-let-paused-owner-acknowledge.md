# A paused owner acknowledged writes after its fences were deleted (partly open)

- **Found by** the design's own review.
- **Symptom.** An indexer is paused and replaced, and its fences and seal markers are deleted, as by a lifecycle rule on `log-*`. It wakes and acknowledges writes that no successor reads, until its next commit fails.
- **Cause.** Only fences and seal markers told a writer that it was deposed.
- **Fix.** A deletion needs time, and a running writer meets its seal within 200 ms, so the loss needs a gap in the store's responses. After one of over 2 s, or a stopped clock, the log confirms no slot until the
  indexer has read its heads. A later epoch ends the stream. That also covers a paused writer on a store that skips a write's condition.
- **A release** waits for the same check before its offer, and a later epoch counts only before that offer. Otherwise a planned move just after a stall would end a healthy stream.
- **Rejected** without a run. Holding back the probes too would delay only some indexers' recovery, which the leader takes for their fault. Waiting for the heads without a timeout would stop writes while `meta/` is slow.
  Ending the stream after every gap would turn each store outage into a failover of all shards.
- **Cost,** by design: after such a gap, two GETs per shard, for which writes wait one round trip and at most 1 s. Nothing otherwise.
- **Open.** A writer without a gap, on a store that lets it overwrite a fence, gets the same responses as one that was never deposed. Only a read of the head after every upload would tell, which doubles the latency of every write.
  If the heads do not answer within 1 s, or the successor has not swapped them yet, the fences alone decide, as before. `writer_confirms_no_record_after_its_fences_are_deleted` stays an expected failure.
- **Test.** `paused_owner_acknowledges_no_write_after_its_fences_are_deleted`, with 24 seeds. The first fails without the fix.
