# A large log record failed the writes of other indexes

- **Found by** an independent model's test of the fix for cyclic updates.
- **Symptom.** At 5 MB/s to the store, while a bulk cycled through 60 documents of 1 MB, writes to another index got 503 after 8.5 s.
- **Cause.** The bulk logs one record of 60 MB, and the admitted writes behind it timed out during its upload.
- **Fix.** It ended with the fix for [slow log uploads](slow-and-hung-log-uploads-look-alike.md), which lets a write wait longer after a successful probe.
- **Cost.** Such a write can wait as long as the bulk, 25 s here. Others get 429.
- **Test.** `tests/reproductions/extended_record_fails_other_writes.py`.
