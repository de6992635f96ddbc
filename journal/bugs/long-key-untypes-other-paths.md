# One long key made every unknown path untyped

- **Found by** an independent model's test of 0.5.0 (`untyped_path_nulls_esql_columns`).
- **Symptom.** After one key of 300 bytes, ES|QL read the other indexes' fields as null.
- **Cause.** One flag stood for both a long path and a full table.
- **Fix.** `UnlistedPaths` tells them apart, so a short name that such an index lacks is absent.
- **Test.** `long_path_leaves_every_other_path_typed_or_absent`.
