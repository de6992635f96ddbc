# The upgrade hid older fractions

- **Found by** an independent model's test of 0.5.0 (`upgrade_hides_older_fractions`).
- **Symptom.** ES|QL summed 100 instead of 9,600.
- **Cause.** The background pass skipped paths that the newest segments had, and so their older JSON types.
- **Fix.** JSON types come from every footer before the first view. Tables that 0.5.0 sampled get the same pass.
- **Test.** `test_upgrade_types_each_field_by_all_segments_and_shards`.
