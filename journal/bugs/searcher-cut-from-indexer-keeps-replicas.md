# A searcher that could not reach an indexer kept its replicas

- **Found by** an independent model's test of coordination and growth.
- **Symptom.** With one link down, a third of the indexes got 503 on every node for as long as it lasted, with green health.
- **Cause.** The searcher stayed the root of its units, and its error was taken as one that any other root would repeat.
- **Fix.** The leader [cuts off](unreachable-indexer-keeps-its-shards.md) one end of a failed link. No node sends a cut-off searcher a search while another is available.
- **Rejected.** Repeating every `Unavailable` search on another root: when a shard is really down, each search would take several timeouts and multiply the load.
- **Cost, by design.** Searches that reach the searcher in the 8 s or so before the verdict can still fail.
- **Test.** `tests/reproductions/searcher_cut_from_indexer_keeps_replicas.py`, and the scenario `link-fails`.
