# One in 2^32 client ids of 32 characters got 400 (partly open)

- **Found by** an independent model that read `GeneratedId::decode`, and searched for an MD5-like id with a valid checksum. At 2 million such lines a second, that computes to one line in 36 minutes.
- **Cause.** Only the 32-bit checksum told generated ids from client ids. The router then refused the shard in the id's first 16 bits.
- **Fix.** An id whose shard is not below `MAX_SHARD_COUNT` is a client id. Every release had that limit and refused such ids, so no stored id changes its meaning. It costs one comparison.
- **Open.** Ids that start with `A` or `B` still collide at that rate. A bound that follows the index's shards would change an id's route when the index grows, and a longer checksum would change the format of ids.
- **Tests.** `hexadecimal_id_with_a_valid_checksum_is_a_client_id`. `upper_case_id_with_a_valid_checksum_is_a_client_id` is expected to fail.
