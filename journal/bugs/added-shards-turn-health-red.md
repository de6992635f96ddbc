# Health was red for a second when shards were added

- **Found by** an independent model's test of rolling updates.
- **Cause.** A new shard counted as inactive until its owner had claimed and reported it, although its requests only wait.
- **Fix.** In a cluster whose shards are all active, an added one counts as active for 3 s, as a moving one does.
- **Cost.** A failed claim shows 3 s later.
- **Test.** `added_shards_are_inactive_only_if_their_claim_takes_seconds` in `dunlin-cluster`.
