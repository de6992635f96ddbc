# A replaced indexer and its replacement evicted each other

- **Found by** an independent model's test of [the fix for outdated members](new-leader-restores-outdated-members.md).
- **Symptom.** If the advertised address leads only the leader to the old process, as a cached DNS record does, there were 7 evictions in 30 s and requests of 5 s. None failed.
- **Cause.** `confirm_address` believed the leader's own connection, and evicted a holder that served. The old process was then cut off from its peers, so the replacement was admitted again.
- **Fix.** Before it evicts a holder that sends heartbeats, the leader has three workers open eight connections each to it. One success keeps the holder.
  The script on real processes had 7 evictions before and 0 after, also when the address led to either process at random. No request then took 1 s.
- **Cost.** 24 connections a second while a replaced process keeps running. If the workers have the stale record and the leader the new one, the replacement waits until theirs expires.
- **Test.** `replaced_process_that_only_the_leader_reaches_does_not_evict_its_replacement` in `dunlin-cluster`, which replaces the script.
