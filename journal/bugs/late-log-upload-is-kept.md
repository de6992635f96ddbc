# A late log upload kept a deleted index's lines

- **Found by** an independent model's test of 0.5.0.
- **Symptom.** An upload that landed 45 s late on an idle stream, or 180 s late on a busy one, was still in the bucket 400 s after its index was deleted.
- **Cause.** Truncation had freed its slot, and lists a slot again for at most 2 minutes.
- **Fix.** A writer also lists its whole stream every 150 s.
- **Cost,** by design: two listings per indexer in that time. The stream sweep already lists all log prefixes about as often.
- **Test.** `upload_that_lands_long_after_its_truncation_is_deleted`. The script was `late_log_upload_keeps_deleted_index`.
