# Added shards ignore a retention that the catalog has lost

- **Found by** a model's reading of [the fix for existing shards](bug-other-changes-replace-lost-retention.md).
- **Symptom.** The catalog lost a change from 30 s to 400 days. After `PUT _mapping` the index grew, and 500 and 550 of 1,000 later lines expired within 65 s. A restart of the catalog's owner under load has the same effect in some runs.
- **Cause**, from the code: either event ends the guard against growth, and an added shard receives only the catalog's retention.
- **Open.** No fix was attempted. `verify` reports the lost retention, and setting it again before the growth kept every line.
- **Test.** `added_shards_ignore_lost_retention.py`, also with `--failover`.
