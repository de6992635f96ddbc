# A resumed standby led with outdated members, and no shard was served (open)

- **Found by** seed 5826, the only failure of 10,000 simulated runs.
- **Symptom.** A standby coordinator was paused for 17.7 s, during which every indexer and the searcher were replaced. The leader was drained, and the standby took over as it resumed.
  The indexers released every shard. Requests failed until the simulation restarted all nodes 27 s later, even after another election.
- **On real processes,** an independent model's test paused the standby for 3.5 s, restarted the only indexer and searcher at their addresses, stopped the leader and resumed the standby.
  19 of 19 elections ended in the outage, which still lasted after 214 s. 0.3.0 had none in 16. No acknowledged document was lost.
- **Cause,** from the code of `coordinator/leader.rs`: the new leader publishes its members from before the pause. `is_replaced` (b7248c0) ignores the workers' heartbeats, since dead members hold their addresses,
  and `is_removable` (57df13a) retains the dead indexers until a worker is admitted.
- **Workaround.** Restarting one worker, or adding an indexer, restored service within 4 s.
- **No fix was tried.** Left to try: in `holds_address`, count only a holder that has not timed out, and rerun `resumed_indexer_evicts_replacement.py`.
- **Test.** `serves_after_a_leader_change_that_follows_several_faults` in `dunlin-sim`, expected to fail.
