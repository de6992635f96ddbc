# A leader that reached little of the cluster kept leading

- **Found by** independent models' tests of coordination, of the operator's tools and of the known bugs.
- **Symptom.** While a standby reached every node, a leader that was cut off from all indexers unassigned every shard, and one that reached one of five gave it everything.
  One that heard only from a standby, or had never met the cluster, replaced no dead indexer. Removed indexers stayed ready and failed every request.
- **Cause.** A leader resigned only if it heard from nobody and listed a standby. It removed silent indexers without regard to successors.
- **Fix.** The record counts the workers that the leader reaches, and lists those that it has lost. A standby asks those to connect to both coordinators, and claims the record if it reaches more.
  A leader that has lost most indexers waits up to 4 s for that, unless its standbys cannot reach them either. An indexer without a successor stays until its peers lose it too.
  A node without the leader gets updates from peers, and fails `/_ready` if none has any while the record shows a running cluster.
- **Rejected.** Resigning whenever most indexers are silent makes equally placed coordinators alternate. Forwarding heartbeats through peers does not help the larger side of a partition.
- **Twins.** Two coordinators with one address claimed the record from each other. A leader without a state gave away the shards of the owner that reconnected last.
- **Cost.** Leader record version 3, and two new messages. By design, the loss of most indexers together with a standby, with no refused connection, takes up to 3.5 s longer to repair.
  Coordinators without any indexer exchange the leadership twice a minute.
- **Tests.** `leader_cut_from_indexers_unassigns_all_shards`, `minority_leader_takes_all_shards`, `unreachable_new_leader_never_resigns` and `leader_cut_from_workers_never_resigns` in `tests/reproductions`,
  and the `leader-*` scenarios. `leadership.rs` in `dunlin-cluster` also shows that dead workers, short link failures, equal reach and a store outage change no leader.
