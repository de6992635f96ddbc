# A resumed indexer and its replacement evicted each other

- **Found by** an independent model's test of coordination and growth.
- **Symptom.** Two processes with one advertised address evicted each other 20 times a second, and half of the shards were never served.
- **Cause.** Any heartbeat evicted the member with the same address.
- **Fix.** Only a process that has never had a cluster state evicts the holder of its address, unless that holder is cut off. A former member waits
  until the address is free or [the leader reaches it there](new-leader-restores-outdated-members.md), and fails `/_ready` meanwhile.
- **Rejected.** Remembering whom each member evicted: a paused process is removed for its silence first, and then evicts the replacement.
- **Test.** `tests/reproductions/resumed_indexer_evicts_replacement.py`, and `lasting_faults.rs` in `dunlin-cluster`.
