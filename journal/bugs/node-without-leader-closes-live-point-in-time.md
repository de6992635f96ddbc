# A node without a leader closed live points in time

- **Found by** the scenario `leader-in-minority`, while a faulty change delayed the election.
- **Symptom.** A partitioned node answered 404, and closed the point in time on its holders when the partition ended.
- **Cause.** It counted 30 s of their absence from a list of members that nobody updated.
- **Fix.** Only a node with leader contact declares a loss.
- **Cost.** Without a leader, a lost point in time gets 503 instead of 404.
- **Test.** `tests/reproductions/node_without_leader_closes_live_point_in_time.py`
- **Second fix.** An independent model's review found that the time without a leader still counted once the leader returned. The 30 s now start no earlier than the node's leader contact:
  `tests/reproductions/returning_leader_closes_live_point_in_time.py`.
- **Third fix.** A node that started just as an isolated leader returned trusted that leader's count of the 30 s, which included its isolation or pause. A searcher that was isolated
  together with the leader trusted its own count. The leader now restarts its count while it is paused or lacks an indexer for 2 s, and a loss needs both counts. The cost is 503 instead of 404
  for 30 s after such a fault. Tests: `search_tier_stays_incomplete_for_30_seconds_after_the_isolation_or_pause_of_the_leader` in `dunlin-cluster`, and
  `is_unavailable_while_its_holders_may_rejoin_and_stays_lost_afterwards` in `dunlin-searcher`.
- **The simulation's check** accepted a 404 if an unacknowledged deletion of its index took effect only later, with no request in between. The workload now lists the catalog after each failed search
  of a point in time, and the index must be gone by then. An acknowledgement cannot be required, since a deletion without one may have taken effect.
