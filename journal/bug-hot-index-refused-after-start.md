# A hot index is sometimes refused after its first 5 s (open)

- **Found by** `only_shards_of_slow_indexers_move_and_each_moves_once` in `dunlin-sim`, which allows failed bulks only in the first 5 s. An independent model's
  review found that a change had weakened that assertion, and suspected a slower start. The assertion is restored, and holds for the test's seed.
- **Symptom.** With a few other seeds, 1 to 11 later bulks fail. The largest index has 13% of the lines of 60 indexers and starts on one shard.
- **Not a regression.** The load begins 20 s after the nodes, once the indexes exist. The assertion fails for 3 of the seeds 100 to 199 in 0.3.0 (135, 158, 172),
  and for 2 of the seeds 0 to 43 now. Any change of the schedule selects other seeds.
- **Failed attempt.** An indexer without headroom reported a hot index by its average over 2 s instead of 15 s. 2 of 100 seeds still failed, with about as many
  refusals, so it was reverted. Not tried: faster growth than by half every 10 s.
- **Test.** `dunlin-sim load` with that test's arguments and other seeds.
