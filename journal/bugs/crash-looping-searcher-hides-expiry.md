# A crashing searcher hid the expiry of unrelated points in time

- **Found by** an independent model's test of [an earlier fix](expired-copy-closes-live-scroll.md).
- **Symptom.** While one searcher restarted every 20 s, an expired point in time got 503 instead of 404.
- **Cause.** Every removal of a searcher restarted the leader's 30 s, even if another process had its address. Each node had that exception, but compared addresses that include the node id.
- **Fix.** The leader keeps a deadline for each removed searcher until another process has its address. Nodes compare only the host and port.
- **Cost.** None.
- **Limit.** An expired point in time still gets 503 while an absent searcher may rejoin, which includes the time without a leader.
- **Tests.** `tests/reproductions/crash_looping_searcher_hides_expiry.py`, and `search_tier_is_complete_once_other_processes_have_the_addresses_of_all_removed_searchers` in `dunlin-cluster`.
