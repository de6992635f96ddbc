# A node without the leader and an owner stayed ready

- **Found by** an independent model's test of the fixes for failed links.
- **Symptom.** It refused every bulk that needed that owner for as long as the link was down.
- **Cause.** Only the leader judged links, and it got no heartbeat from the node.
- **Fix.** The node fails `/_ready` after five polls in which a peer reaches the leader and the owner is still assigned and unreachable.
- **Cost.** None.
- **Tests.** `tests/reproductions/removed_node_stays_ready_without_owner.py`, and `node_that_loses_the_leader_and_an_owner_is_cut_off_only_while_the_leader_runs` in `dunlin-cluster`.
