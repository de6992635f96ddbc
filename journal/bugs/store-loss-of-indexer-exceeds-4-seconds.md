# An indexer that loses only the store is replaced after over 6 s

- **Found by** the fault test.
- **Symptom.** A bulk with `refresh=true` waited 6.3 s, on a store without latency. It did not fail.
- **Cause.** The indexer reports the loss after 2 s, since the store may stall for 1 s and then take two round trips. The leader then needs a renewal of its own and 1.5 s, because indexers notice the end
  of a common outage at different times. The successor waits 2 s more for the ownership lease.
- **Failed attempt.** Without the 1.5 s, the bulk still waited 4.7 s. `store-degraded` passed 30 seeds so, but the change gives up that margin and still misses the target.
- **Fix.** Heartbeats carry the time since the store last answered, which the leader compares between indexers: see [health-model.md](../health-model.md).
- **Tests.** `tests/reproductions/store_loss_of_indexer_exceeds_4_seconds.py`, and the scenario `indexer-loses-store`.
