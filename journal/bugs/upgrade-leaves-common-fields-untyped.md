# The upgrade left common fields without a type

- **Found by** an independent model's test of 0.5.0 (`upgrade_leaves_common_fields_untyped`).
- **Symptom.** In an index with ids as keys, `status` had two buckets for 200.
- **Cause.** The table was filled in alphabetical order.
- **Fix.** It is filled by frequency, also after a review has made room.
- **Test.** `test_upgrade_types_each_field_by_all_segments_and_shards`.
