# A bulk of updates with a few conditions got 503, partly applied

- **Found by** an independent model's test of 0.5.0: `conditional_update_bulk_is_partly_applied`.
- **Symptom.** 64,000 updates of two 15 MB documents: 503 after 303 s, with 38 applied.
- **Cause.** Any condition on a document made the owner merge and log each of its versions, although most conditions fail whatever the earlier updates do.
- **Fix.** A record ends before a condition that may hold, and all updates within it are joined. The bulk took 3 s, in one run.
- **Cost,** from the code: past 256 KiB of merges, each condition that names an earlier update of the same bulk starts a record. Thousands that hold, on documents of megabytes, can still exceed 5 minutes.
- **Test.** `logs_each_document_once_between_conditions_that_cannot_hold` and `conditions_among_deferred_updates_see_each_earlier_operation`.
