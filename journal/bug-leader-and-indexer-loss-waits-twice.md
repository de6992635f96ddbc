# Losing the leader with an indexer delayed requests by over 7 s

- **Found by** an independent model's test of coordination.
- **Cause.** The election timeout of 2.5 s, the new leader's grace of 2.4 s and the takeover ran in series.
- **Fix.** A standby whose heartbeat fails asks workers to connect to the leader, and claims the record at once if none can. It must have heard from that leader, so two sides of a partition
  cannot alternate. The new leader probes its indexers at once, and gives silent ones 1 s plus 5 ms per member.
- **Measured**, as the slowest search of each of 30 seeds in simulated time: 2.8 s in the median and at most 3.5 s after a kill, and 4.8 and 5.5 s after a power loss. No request failed.
  The slowest bulks took 4.3 and 6.0 s.
- **Open.** A machine that gives no answer still misses 4 s, since both failures must be detected by timeouts: `leader_and_indexer_pause_exceeds_4_seconds.py`.
- **Tests.** `tests/reproductions/leader_and_indexer_loss_waits_twice.py`, `indexer_that_fails_with_the_leader_is_replaced_without_both_timeouts`, and the `owner-and-leader-*` scenarios.
