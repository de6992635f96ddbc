# A full table lacks the kind that another shard has

- **Found by** the model that wrote the exchange of kinds, by reading it.
- **Symptom.** If one shard's table is full, a further field of its rows can have a type from another shard. In a partial result without that shard, or after that shard has removed the path, each value is read by its own JSON type.
- **Cause.** A shard adopts decisions only for the paths that it lists.
- **Open.** No fix was built. Listing them needs up to 4,096 paths for each of the index's shards on every shard, which undoes the bound on memory. Dropping the kind once any table is full changes types too.
- **Test.** `full_table_has_the_kind_that_another_shard_decided` (`should_panic`).
