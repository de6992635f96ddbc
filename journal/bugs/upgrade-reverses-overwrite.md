# An upgrade reversed overwrites that 0.1.0 had stored

Suspected by a model from [the change that made the older row current](create-duplicates-id.md), and reproduced with the released binaries.

- **Symptom:** 0.1.0 acknowledged an overwrite and returned it. After the upgrade a get returned the earlier document, and an update was applied to that one and deleted the overwrite.
- **Cause:** 0.1.0 stored an `index` outside the id window as a second row of version 1, which was now taken for a duplicate `create`.
- **Did not occur** with 0.2.0 or 0.3.0 (4,100,000 ids, a window of 5 minutes, a restart after 305 s; one run each). Their overwrites left one row.
- **Fix:** a head keeps `pre_upgrade_epoch`, the last epoch of an earlier release. Among the rows up to that epoch the newest is current, as it was then.
- **Cost:** head version 5. A duplicate `create` of an earlier release stays current too, since its row looks like an overwrite.
  A bucket with heads of the unreleased version 4 has no record of the epoch, and still returns the older row.
- **Test:** `test_overwrite_outside_the_id_window_survives_the_upgrade`. 0.1.0 wrote its bucket with `id_window: 1s` and `--id-memory-mb=0`, and a restart before the
  overwrites. One overwrite is only in the log, one is committed, and one follows a row of version 2.
