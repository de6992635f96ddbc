# A session's stale search omitted an index that its previous one had

A searcher caches one view per index and shard, each at the sequence number of its last check. With the owner silent, a dashboard read index A at 70 and B at 140.
The token has one number per shard and took 140, so the next refresh omitted A. The omission was labelled, but its rows vanished. A second replica with an older view did the same.

| Option | Result |
|---|---|
| Give the token the lowest number | Another replica could then show B at 70, which goes backward. |
| Omit the older views in the first search too | Consistent, but any search of one index would hide the shard's others. |
| Name the searcher in the token, since its cache only advances | Panels have different roots, and a root cannot know which indexes another has shown. |
| A number per index, only for stale views | Chosen. A confirmed view removes them, so ordinary tokens are byte for byte the same. |

An entry has 16 bits of the index's UUID. A collision takes the higher number, which can only cause an omission. At 800 bytes, or 256 entries in a connection's token, a shard advances to
its lowest entry, which keeps every listed view usable.

A session with such entries calls the unit's other replicas at intervals of 150 ms, until one omits nothing. That costs duplicate work for its slow searches during an outage.

Both tests in `crates/dunlin-searcher/tests/search/stale_results.rs` fail if a stale view advances its whole shard.

What remains is by design: a session that read the shard at 140 before the outage cannot get A at 70, since it may have seen A's later rows.
