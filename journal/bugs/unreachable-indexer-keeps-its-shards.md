# An indexer that no peer could reach kept its shards

- **Found by** the design's own review, and reproduced by an independent model's test of recorded histories.
- **Symptom.** With its inbound connections dropped, an indexer kept heartbeating. Its shards were unserved, with green health.
- **Cause.** The leader judged a member only by its heartbeats.
- **Fix.** A node whose connection to an indexer fails or falls silent probes it with new connections, and reports it in its heartbeats. Up to 16 witnesses then probe
  it too. After 4 s the leader cuts off the end with more failed links, or else the reporter. That node gets no shards or replicas, and fails `/_ready`.
  Shards behind a link of which neither end can be spared count as inactive, so the health is red.
- **Against needless moves.** Only a failed handshake counts, not a slow or refused request. Both ends must be heartbeating, and the leader's record fresh.
  At most half of a tier is cut off. Probes continue after the work has moved, and each relapse doubles the delay of the return.
- **Rejected.** Blaming the target of any report: one searcher with a broken route would empty every indexer in turn.
- **Cost, by design.** No message in a healthy cluster. Heartbeats and members have new fields.
- **Measured, in simulation.** On 0.3.0, `owner-unreachable`, `link-fails` and `uploads-fail` each fail 10 of 10 seeds. One load run each of `narrow-store`, `ingest-flood`,
  `stalls`, `all-indexers-slow` and `slow-data-prefix` cut off and isolated nobody.
- **Not covered.** Links between searchers, which hedging already avoids, and the leader's own links.
- **Test.** `tests/reproductions/unreachable_indexer_keeps_its_shards.py`, the scenarios `owner-unreachable` and `link-fails`, and `lasting_faults.rs` in `dunlin-cluster`.
