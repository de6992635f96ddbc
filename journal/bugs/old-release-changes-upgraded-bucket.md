# Nodes of 0.4.0 changed an upgraded bucket

- **Found by** an independent model's test of 0.5.0 (`old_release_changes_upgraded_bucket`).
- **Symptom.** They led, became ready and added shards.
- **Cause.** The head's version was raised without the leader record's.
- **Fix.** Both use `BUCKET_FORMAT_VERSION`.
- **Test.** The two can no longer differ. `test_names_a_newer_format_and_leaves_its_objects_alone` covers the refusal.
