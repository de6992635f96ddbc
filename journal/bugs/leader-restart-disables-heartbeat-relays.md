# Searchers bypassed their relays after a restart of the leader

- **Found by** an independent model's test of coordination.
- **Symptom.** With 150 searchers, the leader got 1.6 to 3.1 times as many direct heartbeats until the next election.
- **Cause.** A new leader announced itself only to members that it had not heard of, and relays' batches counted. Those searchers kept the old term, and used no relay with a state of another term.
- **Fix.** It announces itself to every adopted member. A searcher whose state has a higher term than its leader keeps its relay, and reads the record.
- **Test.** `tests/reproductions/leader_restart_disables_heartbeat_relays.py`
