# Millions of client ids delayed a failover

- **Found by** the surge benchmark on separate machines: 6.8 s with 11 million ids, and 42 s after a zone's loss with 54 million on one successor.
- **Cause.** The successor read 8 bytes for each id from the store, in two dependent reads per segment, and sorted them on the pool's share that its replays use.
  It also loaded indexes that no longer received ids. A new leader knew no shard's load, and gave one indexer 7 of 16 shards.
- **Fix.** Each shard has a published standby, chosen by load, which copies the owner's sorted hashes to its disk cache. [failover-with-ids.md](../failover-with-ids.md) has the options and the costs.
- **Tests.** `tests/reproductions/client_ids_delay_failover.py` took 7.7 s before and 2.7 s after. `standby_decides_new_ids_without_reading_their_hashes_from_the_store`,
  `takeover_loads_no_hashes_of_an_index_whose_writes_no_longer_have_ids`, and `new_leader_gives_the_shards_of_a_failed_domain_to_their_standbys_and_spreads_their_load`.
