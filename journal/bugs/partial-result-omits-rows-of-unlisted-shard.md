# A partial result omitted rows of a shard that it did not list as failed

- **Found by** simulation seed 2440, as a `Durability` violation. No row was lost, and no release had it.
- **Symptom.** A partial result named only the unavailable shard 5, and also lacked a row of shard 4.
- **Cause.** Without one shard of an index, rows with a provisional path are omitted on every shard, but only the unavailable one was listed.
- **Fix.** Each shard whose table has, or may lack, such a path is listed too, with the field and the unavailable shard.
- **Test.** `lists_each_shard_whose_provisional_rows_are_omitted` in `dunlin-sim`.
