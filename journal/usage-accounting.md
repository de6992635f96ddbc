# Usage accounting and quotas

## Problem

An operator could limit a key's rate on each node, but could neither bill a tenant nor cap what it stores. The counts must survive restarts, and suit
40,000 indexes on 1,560 nodes. Any node receives any key's writes, and a bulk spans hundreds of indexes, so within seconds most nodes have counted for many indexes.

## Options

Only the last was built. The figures of the others are estimates.

| Option | For | Against |
|---|---|---|
| Count in each shard's log and manifest | Lines are exact through any crash | New versions of the log record and the manifest. Searches reach no owner while a read lease holds, so CPU time needs a second path, and a searched but unwritten shard would commit. A key's total is a sum over 480 shards. |
| Send counts with heartbeats, or to the catalog | Least code | Up to 1,560 × 40,000 entries per interval on one of the two nodes that must stay responsive |
| Write counts as documents of a hidden index | History and aggregations for free | The same number of documents, and a search for every quota check |
| Each node writes its own object | No protocol | 312 PUTs a second, and a reader needs 1,560 GETs |
| Nodes push up a tree | Bounded fan-in | A relay's crash loses its subtree's counts, a retry counts twice, and each level adds an interval |
| **One collector pulls through a tree, and swaps one object** | Bounded fan-in, stateless relays, exactly once, one PUT per 5 s | A crash loses the node's own last 6 s. An idle node answers one call per 5 s. |

## Decisions

- **A sealed batch never changes.** Merging new counts into an unacknowledged batch would save a round after a failure. But a deposed collector can still
  store the older batch, and the merged one would then count it twice.
- **A stopping node uploads its last batches.** Sending them to the collector fails exactly when the whole cluster stops. Swapping the ledger itself would make 1,300
  searchers contend for a 1 MB object at scale-in. The collector lists those objects only after the members have changed.
- **Quotas belong to keys, not to indexes.** An index's quota needs an error on single items, which five of the tested shippers drop silently, or
  else it blocks every other service in the same bulk.
- **The refusal is a 429.** Shippers discard a batch after a 400 or a 403. It has no `Retry-After`, since an exporter that waited until midnight would not notice a raised quota.
  It has its own error type, so that `dunlin ingest` stops at once.
- **Nodes get usage, not verdicts,** and compare it with their own copy of the key's limits, so raising a quota needs no round. Only keys at 90% of a limit are sent,
  since all keys would again be nodes × keys bytes.
- **Quotas fail open.** Refusing logs because an accounting task is down would be worse than an overshoot.
- **A disconnect is charged.** The HTTP server drops a request whose client leaves, but the owners may store its lines. Counting only responses would have let a client write for free.
- **No history of days.** 10,000 keys with 60 days would make the ledger 12 MB, rewritten every 5 s.

## Measurements

`cargo run --release -p dunlin-usage --example measure_usage`. These runs used the optimized development profile, on a machine with a load of 50 to 90 on 32 cores.
