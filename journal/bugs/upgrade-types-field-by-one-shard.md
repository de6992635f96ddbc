# One number on one shard typed an upgraded field

- **Found by** an independent model's test of 0.5.0 (`upgrade_types_field_by_one_shard`).
- **Symptom.** Fields of ten words and one number became `long`.
- **Cause.** Each shard voted alone, and any number preceded text.
- **Fix.** Entries carry their counts, which the shards add.
- **Test.** `decision_precedes_the_samples_of_all_shards_and_those_precede_arrivals`, `test_upgrade_types_each_field_by_all_segments_and_shards`.
