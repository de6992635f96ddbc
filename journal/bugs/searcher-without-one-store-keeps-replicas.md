# A node that had lost one of several stores kept its work

- **Found by** a model's review of [the fix for a single store](searcher-without-store-keeps-replicas.md).
- **Symptom.** Searches failed on every node while health was green. Twin: an indexer without the store of the heads kept its shards, and never committed.
- **Cause.** An answer from any store ended a node's silence, and its probe read only the leader record.
- **Fix.** Silence is measured and probed per store, on indexers too. A node reports a store only if another indexer reads it within 1 s, so a store that is down or slow for all moves nothing.
- **Cost, by design.** With several stores, one GET per node and store every 10 s.
- **Test.** `tests/reproductions/searcher_without_one_store_keeps_replicas.py`. Its variant `--outage` shows that an outage for all nodes moves nothing.
