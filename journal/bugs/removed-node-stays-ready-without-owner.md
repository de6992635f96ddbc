# A node without the leader and an owner stayed ready

- **Found by** an independent model's test of the fixes for failed links.
- **Symptom.** It refused every bulk that needed that owner for as long as the link was down.
- **Cause.** Only the leader judged links, and it got no heartbeat from the node.
- **Fix.** The node fails `/_ready` after five polls in which a peer reaches the leader and the owner is still assigned and unreachable.
- **Cost.** None.
- **Tests.** `tests/reproductions/removed_node_stays_ready_without_owner.py`, and `node_that_loses_the_leader_and_an_owner_is_cut_off_only_while_the_leader_runs` in `dunlin-cluster`.
- **Second fix.** That took 17 to 20 s, where the manual says 8. A poll of the unreachable indexer counted for nothing, and its timeout delayed the next. Polls now skip that indexer, start once a second,
  and four suffice: 8.5 s in `isolated_searcher_stays_ready.py --without-leader`. See also `node_that_loses_the_leader_and_an_owner_is_cut_off_after_about_8_seconds`.
