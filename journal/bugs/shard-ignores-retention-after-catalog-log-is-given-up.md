# A shard ignored a new retention after the catalog's log was given up

- **Found by** an independent model's test of storage.
- **Symptom.** An acknowledged raise from 60 s to 400 days had no effect, and 1,000 lines expired.
- **Cause.** The catalog went back one version of the index, and gave the change a number that the shard already had.
- **Fix.** Each epoch of the catalog has its own range of 2^24 version numbers, so its changes are newer than any lost one.
- **Rejected.** Skipping past each shard's reported version: a change can precede that report.
- **Limit.** Until an index's next change, its shards keep the lost one. An older head of the catalog also has an older epoch.
- **Cost**, from the design: a changed index's version takes about 4 bytes more.
- **Test.** `shard_ignores_retention_after_catalog_log_is_given_up.py`.
