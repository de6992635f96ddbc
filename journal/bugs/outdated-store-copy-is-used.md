# An indexer wrote to an outdated copy of one store

- **Found by** an independent model's review of the start-up proofs.
- **Symptom.** An indexer was paused while one of two stores was moved. It resumed with the old URL and acknowledged writes there, after which shards could
  not be loaded. A whole cluster also started on a list with an outdated copy of one store.
- **Cause.** A copy has the id of its original. Stores were proved only at a node's start, and only against running nodes.
- **Fix.** Indexers advance a generation in each store and confirm it beside the leader record: at their start and stop, every 5 to 10 s, and after a pause
  or an outage before they write. A copy lacks the confirmed generation. An indexer that finds this exits, and `verify` reports it.
- **Rejected.** Proving the stores to each new leader would make writes depend on a coordinator, and would not cover a start without running nodes.
- **Limit.** A copy passes if every indexer was killed within 10 s after it was made.
- **Cost,** by design, and only with several stores: per store, two GETs per indexer and about two PUTs every 5 s. After an interruption, reads wait for two
  more round trips and writes for four.
- **Tests.** `paused_indexer_rejoins_with_moved_store.py`, `outdated_store_copy_is_accepted.py`, and the race test in `store_generations.rs`.
