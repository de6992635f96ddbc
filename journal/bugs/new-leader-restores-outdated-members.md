# A resumed standby led with outdated members, and no shard was served

- **Found by** seed 5826, the only failure of 10,000 simulated runs.
- **Symptom.** A standby coordinator was paused for 17.7 s, during which every indexer and the searcher were replaced. The leader was drained, and the standby took over as it resumed.
  The indexers released every shard. Requests failed until the simulation restarted all nodes 27 s later, even after another election.
- **On real processes,** an independent model's test paused the standby for 3.5 s, restarted the only indexer and searcher at their addresses, stopped the leader and resumed the standby.
  19 of 19 elections ended in the outage, which still lasted after 214 s. 0.3.0 had none in 16. No acknowledged document was lost.
- **Cause.** The new leader published its members from before the pause. `is_replaced` (b7248c0) took the listed holder of an address for the newer process, and ignored the workers' heartbeats.
  `is_removable` (57df13a) retained the dead indexers until a worker was admitted.
- **Fix.** Once a second, the leader opens a new connection to the address of each node whose heartbeats it ignores. The handshake compares the node id. If it succeeds, that node evicts the holder.
- **Twin.** A leader without a state admitted both a replaced process that still sent heartbeats and its replacement. If the former evicted the latter, the replacement was ignored for good. The same probe readmits it.
- **Failed attempt.** Counting only a holder that has not timed out ends the outage, but leaves the twin, and lets a replaced process evict its replacement after a pause.
- **Cost.** One connection a second for each ignored node. The outdated members are still published until the first probe, about 1 s later. A node to which the leader cannot connect still waits until its address is free.
- **Tests.** `tests/reproductions/new_leader_restores_outdated_members.py`, `serves_after_a_leader_change_that_follows_several_faults` in `dunlin-sim`,
  and one test each for the bug, the twin and the failed attempt in `lasting_faults.rs` of `dunlin-cluster`.
