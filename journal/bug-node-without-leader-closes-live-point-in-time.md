# A node without a leader closed live points in time

- **Found by** the scenario `leader-in-minority`, while a faulty change delayed the election.
- **Symptom.** A partitioned node answered 404, and closed the point in time on its holders when the partition ended.
- **Cause.** It counted 30 s of their absence from a list of members that nobody updated.
- **Fix.** Only a node with leader contact declares a loss.
- **Cost.** Without a leader, a lost point in time gets 503 instead of 404.
- **Test.** `tests/reproductions/node_without_leader_closes_live_point_in_time.py`
- **Second fix.** An independent model's review found that the time without a leader still counted once the leader returned. The 30 s now start no earlier than the node's leader contact:
  `tests/reproductions/returning_leader_closes_live_point_in_time.py`.
- **Not covered**, from the code: a node that starts just as an isolated leader returns trusts that leader's count of the 30 s, which includes its isolation.
