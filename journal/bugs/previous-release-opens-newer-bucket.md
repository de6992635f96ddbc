# An earlier release took over a newer bucket

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** After a clean stop of 0.3.0, 0.2.0 turned green, swapped every head, and answered searches with 400.
- **Cause.** Segments got a new format version, but heads did not, and a released head names no log that 0.2.0 would fail to read.
- **Fix.** Heads have version 3 and the leader record version 2. The leader record is rewritten before any shard is touched, and no release does anything without a leader.
- **Cost.** No rollback without a backup. An earlier indexer still writes and deletes the object of its start-up check.
- **Test.** `test_bucket_gets_versions_that_earlier_releases_refuse` in `tests/operations/test_backup.py`. The binaries of 0.1.0, 0.2.0 and 0.3.0 were also run on
  a bucket that each had written and this release had then opened, after a drain and after SIGKILL. No object differed afterwards.
