# Losing the leader with an indexer delayed requests by over 7 s

- **Found by** an independent model's test of coordination.
- **Cause.** The election timeout of 2.5 s, the new leader's grace of 2.4 s and the takeover ran in series.
- **Fix.** A standby whose heartbeat fails asks workers to connect to the leader, and claims the record at once if none can. It must have heard from that leader, so two sides of a partition
  cannot alternate. The new leader probes its indexers at once, and gives silent ones 1 s plus 5 ms per member.
- **Measured**, as the slowest search of each of 30 seeds in simulated time: 2.8 s in the median and at most 3.5 s after a kill, and 4.8 and 5.5 s after a power loss. No request failed.
  The slowest bulks took 4.3 and 6.0 s.
- **Second fix.** A machine that gives no answer still needed both timeouts in series. A standby now starts its probes as soon as a heartbeat is overdue, and keeps them pending through
  the election. An indexer that has answered none is timed from their start. The slowest search after a power loss went from 4.9 s to 3.7 s in the median of 30 seeds, and from 5.7 to 4.2 s
  at worst; one seed exceeded 4 s. Bulks went from 4.3 and 6.5 s to 3.0 and 4.6 s.
- **Failed attempts.** The earlier claim deposed a leader that was cut off for only 2 s, so a leader that hears nobody now renews without pause for 3 s. Claims that lost to renewals then kept
  the standby from comparing its reach, so it makes only one. Two were too many in `leader-in-minority`.
- **Cost.** Coordinators send five heartbeats a second instead of two.
- **Tests.** `tests/reproductions/leader_and_indexer_pause_exceeds_4_seconds.py`, `indexer_that_is_silent_for_less_than_its_timeout_during_an_election_keeps_its_shards`,
  `tests/reproductions/leader_and_indexer_loss_waits_twice.py`, `indexer_that_fails_with_the_leader_is_replaced_without_both_timeouts`, and the `owner-and-leader-*` scenarios.

## A machine that loses its peers but keeps the store

Searches waited about 6 s, and after a pause sometimes over 4 s. A takeover needs 2.3 s, so the shards must be reassigned within about 1.5 s.

| Cause | Change |
|---|---|
| The standby waited for a missed renewal, which a running leader never gives | If most indexers confirm the failure and some are silent, requests are waiting, so it claims at once. A leader that is cut off alone keeps its grace. |
| Renewals made its swap fail: 8 of 20 reassignments took 1.6 to 2.5 s | A leader that has lost most indexers and a standby defers its renewals for 1.2 s. The slowest took 1.6 s. |
| The sealed indexer claimed its shards again under the old leader, which cost 1 s | That leader tells its members that it may have been replaced. |
| The read of the record, the probes, a second read and the swap ran in series | The probes overlap the first read, and a swap the second. A claim is sent twice, against stalls. |
| The new leader waited 250 ms for a newer state | It stops once every other indexer has reported. |
| The indexer's timeout counted from the probe, which is not held like a heartbeat | It starts 200 ms earlier. |

| Slowest search, median and worst | Real processes, 20 runs | Simulated time, 100 seeds |
|---|---|---|
| Partition | 3.6, 3.7 s | 3.2, 3.7 s |
| Pause; power loss in the simulation | 3.4, 3.6 s | 3.3, 3.8 s |

The simulation's slowest bulks took 2.5 s in the median and 4.8 s at worst, against 2.2 and 4.3 s for a pause of the indexer alone. Its workload deletes and recreates indexes; those bulks were not traced.

- **Cost.** Up to five more PUTs for each election. If the leader and a minority of the indexers are cut off for about 1 s, the leader changes.
- **Later.** [Exactly half of the indexers on each side](leader-and-one-of-two-indexers-partition.md), and [reset connections](reset-connections-delay-failover.md).
- **Tests.** `leader_and_indexer_partition_exceeds_4_seconds.py`, the scenario `owner-and-leader-partitioned`, and `indexer_on_the_machine_of_the_leader_is_replaced_within_the_budget_of_a_failover`.
