# Without a leader, a restarted searcher failed other nodes' searches

- **Found by** an independent model's test of coordination and growth.
- **Symptom.** After a searcher restarted on its address, 6 to 11 of 24 indexes got 503 on the healthy nodes until a leader returned.
- **Cause.** Calls named only an address, so the new process, which had no cluster state, accepted those for its predecessor.
- **Fix.** The handshake [names the process](reused-leader-address-mixes-clusters.md). Such a call now fails to connect, and goes to another searcher.
- **Test.** `tests/reproductions/restarted_searcher_fails_leaderless_searches.py`.
