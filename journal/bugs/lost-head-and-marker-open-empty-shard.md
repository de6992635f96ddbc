# A shard that had lost its head and its claim marker opened empty

- **Found by** a review of the fix for missing heads.
- **Symptom.** A shard whose data was only in the log was claimed as new, without its acknowledged writes.
- **Cause.** The log was searched for traces of a shard only while shard 0 had no marker.
- **Fix.** An indexer also searches it once per process, before it first creates a head. To give up such a shard, the operator writes `discard` to its marker.
- **Cost,** by design: four listings, and three requests per stream. A new shard waits for them, so also for a log prefix that does not answer.
- **Test.** `log_shows_a_shard_without_head_and_claim_marker_unless_it_is_discarded` in `dunlin-indexer`.
