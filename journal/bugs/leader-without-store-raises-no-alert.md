# A leader without the store raised no alert

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** No node could join and no indexer be replaced, but neither `DunlinNoLeader` nor `DunlinStoreFailing` applied.
- **Cause.** `dunlin_coordinator_is_leader` stayed 1 until another coordinator claimed the record.
- **Fix.** It is 0 after 4 s without a renewal, when the leader also stops moving shards.
- **Cost.** A store outage raises `DunlinNoLeader` too.
- **Test.** `tests/reproductions/leader_without_store_raises_no_alert.py`
