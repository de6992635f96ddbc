# A resumed standby led with outdated members, and no shard was served (open)

- **Found by** seed 5826, the only failure of 10,000 simulated runs.
- **Symptom.** A standby coordinator was paused for 17.7 s, during which every indexer and the searcher were replaced. The leader was drained, and the standby took over as it resumed.
  The indexers released every shard. Requests failed until the simulation restarted all nodes 27 s later, even after another election.
- **Cause,** from the trace: the new leader published its member list from before the pause, in which no worker was alive. Why it admitted none of the running workers was not traced.
- **No fix was tried.**
- **Test.** `serves_after_a_leader_change_that_follows_several_faults` in `dunlin-sim`, expected to fail.
