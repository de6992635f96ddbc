# A replaced indexer and its replacement evict each other (open)

- **Found by** an independent model's test of [the fix for outdated members](new-leader-restores-outdated-members.md).
- **Symptom.** If the advertised address leads only the leader to the old process, as a cached DNS record does, there were 7 evictions in 30 s and requests of 5 s. None failed. There were no evictions before that fix, and 675 in 0.3.0.
- **Cause.** `confirm_address` evicts a holder that serves. The old process is then cut off from its peers, so the replacement is admitted again.
- **No fix was tried.** Undoing that fix would restore an outage of the whole cluster.
- **Test.** `replaced_indexer_evicts_through_stale_address.py`, expected to fail.
