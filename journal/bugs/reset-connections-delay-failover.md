# A partition that resets connections delays a failover

- **Found by** an independent model's test of coordination.
- **Symptom.** A firewall resets the connections of a machine with a coordinator and an indexer. With the leader on it, searches sometimes wait up to 6 s.
  With the standby and one of two indexers, they sometimes get 503 after 8 s.
- **Cause.** A refused connection counts as an exit, so each side acts before the other has detected the partition, and the indexers fence each other.
- **Partial fix.** The standby repeats a claim that lost to a renewal. The leader waits 300 ms for the claim of a standby that refuses connections, and then renews. A sealed indexer whose
  heartbeat has failed or is overdue does not claim its shards at once. With three indexers, 8 of 12 searches then took under 3 s, against 1 of 9 with only the first change.
- **Cost.** A sealed indexer without a leader waits up to 5 s in more cases. If the leader, half of the indexers and most searchers exit together, the election takes up to 750 ms longer.
- **Failed attempt.** Renewing without pause whenever a standby is silent did not prevent the 503, and 6 of 9 searches with an isolated leader exceeded 4 s.
- **Rejected.** Treating a refused connection as silence would delay the failover after every crash.
- **Tests.** `leader_and_indexer_reset_exceeds_4_seconds.py` and `standby_and_indexer_reset_fails_searches.py` in `tests/reproductions`.
- **Fix.** A leader in a minority removes nobody until a renewal shows that no standby has claimed the record, and a standby with the lower score tries only once: see [health-model.md](../health-model.md).
