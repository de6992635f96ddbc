# A hot index is sometimes refused after its first 5 s (open)

- **Found by** `only_shards_of_slow_indexers_move_and_each_moves_once` in `dunlin-sim`, which allows failed bulks only in the first 5 s. An independent model's
  review found that a change had weakened that assertion, and suspected a slower start. The assertion is restored, and holds for the test's seed.
- **Symptom.** With a few other seeds, 1 to 11 later bulks fail. The largest index has 13% of the lines of 60 indexers and starts on one shard.
- **Not a regression.** The load begins 20 s after the nodes, once the indexes exist. The assertion fails for 3 of the seeds 100 to 199 in 0.3.0 (135, 158, 172),
  and for 2 of the seeds 0 to 43 now. Any change of the schedule selects other seeds.
- **Failed attempt.** An indexer without headroom reported a hot index by its average over 2 s instead of 15 s. 2 of 100 seeds still failed, with about as many
  refusals, so it was reverted.
- **Partial fix.** The index needs about 18 shards, and gained half its count every 10 s. It now doubles at once if its newest shard is hot within those 10 s, which takes over twice the threshold.
  With the test's original large bulks (`LOW_RATES`), seeds with a later refusal fell from 15 to 9 of 36. With its present ones they were 1 of 24 before and 1 of 60 after. Neither difference is significant alone.
  The cost is that such an index can get up to twice the shards that it needs.
- **Remaining cause**, from the code: an owner measures only accepted bytes, and a router learns of new shards only from an accepted batch.
- **Two more failed attempts.** With `LOW_RATES`, 6 of 24 seeds had a later refusal. With a request for growth after every refusal it was 7, and with a second shard tried after a refusal 4.
  The first would also spread indexes for good in a store outage, and the second lengthens the delay before a 429. Both were reverted.
- **Large bulks** are tested again, in `refusals_of_large_bulks_move_no_shard_of_a_healthy_indexer`. Its assertions on moves held in all 72 runs. It does not assert when refusals end.
- **Test.** `index_far_above_one_shard_is_refused_only_in_its_first_5_seconds` is expected to fail. With its 10 indexes on 60 indexers, refusals lasted over 5 s and under 15 s in all of 6 seeds.
