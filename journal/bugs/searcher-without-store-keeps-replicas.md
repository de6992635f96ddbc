# A searcher that had lost the store kept its replicas

- **Found by** a model's review while fixing [failed links](searcher-cut-from-indexer-keeps-replicas.md), from an independent model's lead.
- **Symptom.** Searches that needed an uncached chunk on that searcher failed on every node.
- **Cause.** Only indexers reported their access to the store.
- **Fix.** A searcher reads the leader record while a store request is unanswered, and every 10 s otherwise. If that fails for 5 s while the leader and at least half
  of the searchers reach the store, it loses its replicas and fails `/_ready`.
- **Failed attempt.** Probing only after a failed request. A searcher with warm caches kept its replicas until a search needed the store, and that search failed: 10 of 60 seeds.
- **Cost, by design.** One GET per searcher every 10 s, and at most 20 a second per cluster.
- **A searcher that read `meta/` but no data prefix** still kept its replicas, since each answered probe ended the silence of its data reads. It now probes a missing key of each data prefix in turn, at the same cost.
  One refusing prefix moves nothing, and neither does the loss of `meta/` alone. Probing all eight at once was rejected: it would multiply a large tier's requests in an outage.
- **Regression,** found by an independent model's test: three adjacent slow prefixes then took over 5 s to pass, so healthy searchers were quarantined in turn. After its first unanswered probe,
  a searcher now probes all eight, once. That costs seven more requests per searcher and outage.
- **Test.** `tests/reproductions/searcher_without_store_keeps_replicas.py`, the scenario `searcher-loses-store`, and `lasting_faults.rs` in `dunlin-cluster`.
