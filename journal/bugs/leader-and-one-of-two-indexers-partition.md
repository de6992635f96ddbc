# A partition between two indexers failed searches

- **Found by** an independent model's test of coordination.
- **Symptom.** When a coordinator and one of two indexers lost their peers, a search got 503 after 8 s.
- **Cause.** Neither side had most indexers. An isolated leader moved every shard to its own side, and an isolated standby sometimes won the record between two renewals.
- **Fix.** The searchers decide a tie. A standby that reaches most of them claims at once, and a leader that has lost most of them waits for that claim. Otherwise the leader renews without pause.
  Searches took 3.4 to 3.9 s with the leader isolated (21 runs), and 2.9 to 3.3 s with the standby isolated (14 runs).
- **Cost.** If a standby, half of the indexers and most searchers stop answering together, the shards move about 1 s later.
- **Tests.** `tests/reproductions/leader_and_one_of_two_indexers_partition.py`, and `searchers_decide_a_partition_with_one_coordinator_and_one_indexer_on_each_side` in `dunlin-cluster`.
