# New writes were dropped after a log that ended before its head's segments

- **Found by** a model's review of the remedy for a [lost log](missing-log-replays-as-empty.md), and reproduced in simulated time.
- **Symptom.** After a log was given up, an acknowledged write to one index never appeared. By the code, a log that was copied before its head has the same effect.
- **Cause.** A head's segments may include operations after its sequence number, which replay skips. Without their records, new writes got those numbers and were skipped.
- **Fix.** Replay inserts an empty record for the missing numbers (`decode_records`).
- **Test.** `keeps_new_writes_after_giving_up_a_log_whose_records_are_partly_committed` in `dunlin-indexer`.
