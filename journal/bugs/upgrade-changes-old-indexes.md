# Indexes of 0.1.0 ignored their mapping options and changed dates

- **Found by** an independent model's test of the known issues.
- **Symptom.** After an upgrade, `_mapping` listed `_source.excludes` and `dynamic: false`, and neither applied. Rows of 1677-09-21 and 2262-04-10 read as other years.
- **Cause.** A stored mapping was never parsed again. The ends of the range of timestamps got another meaning, and version 1 segments were not converted.
- **Fix.** The catalog parses each stored mapping again once, before its first read. A filter of `_source` applies to every response. The reader converts those timestamps.
- **Cost.** The converted rows lose their fraction of a millisecond outside `_source`. Excluded values stay in the bucket.
- **Test.** `tests/reproductions/upgrade_changes_old_indexes.py`.
