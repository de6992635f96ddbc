# One searcher's failed link failed searches until the leader reacted

- **Found by** an independent model's test of coordination. It was the cost of `searcher-cut-from-indexer-keeps-replicas.md`.
- **Symptom.** With one searcher cut from an indexer, searches, gets and pages that reached it got 503. Cut from the store, they had no answer in 10 s.
- **Cause.** A node had one path to a shard's owner and one to the store.
- **Fix.** Once a node's probe of an indexer has failed, it also sends view checks, chunk reads, gets and catalog reads through up to two other searchers.
  Once the store has answered none of a searcher's requests for 2 s, it also asks another searcher for the chunks.
- **Rejected.** Repeating the search on another root. That helps neither the receiving node's catalog look-up nor a point in time.
- **Cost.** The first requests wait for the probe, about 4.5 s by its timers if packets are dropped. While an indexer is really down, each read of it is sent up to three times. The messages changed.
- **Test.** `tests/reproductions/failed_link_fails_searches.py`, also with `--store`.
