# A deleted first value retyped the rows of other shards

- **Found by** an independent model's test of 0.5.0 (`deleted_first_value_retypes_other_shards`).
- **Symptom.** A text field became a number 30 minutes after its first row was deleted.
- **Cause.** Only that row's shard had the winning kind.
- **Fix.** Every shard with the path keeps it. See [one-type-per-field.md](../one-type-per-field.md).
- **Test.** `kind_outlives_the_rows_of_the_shard_that_had_the_first_value`.
