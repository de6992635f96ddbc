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
- **Quotas fail open** on a node that the collector cannot reach. Refusing logs because an accounting task is down would be worse than an overshoot.
- **No history of days.** 10,000 keys with 60 days would make the ledger 12 MB, rewritten every 5 s.

## Measurements

`cargo run --release -p dunlin-usage --example measure_usage`. These runs used the optimized development profile, on a machine with a load of 50 to 90 on 32 cores.

| Call | Medians of two runs |
|---|---|
| Count a write or a search of 1 index | 0.3 to 0.4 µs |
| The same for 500 indexes | 7 to 59 µs, probably depending on CPU cache misses |
| The same for 40,000 indexes | 0.5 to 6.5 ms |
| Check a quota | 0.14 to 0.21 µs |

| Nodes | Counted indexes on each, of 40,000 | CPU time of a round on all nodes, three rounds | Received by the busiest node | Ledger |
|---|---|---|---|---|
| 5 | 10 of 10 | 0.09 to 0.21 ms | 708 B | 307 B |
| 60 | 40,000 | 0.95 to 1.12 s | 5.0 MB | 1.1 MB |
| 1,560 | 0 | 41 to 48 ms | 4.8 KB | |
| 1,560 | 500 | 0.77 to 0.79 s | 4.5 MB | 1.0 MB |
| 1,560 | 6,400 | 3.5 to 6.2 s | 5.0 MB | 1.1 MB |

The last row is the worst case of 2 M lines/s: every line of 5 s is another pair of a node and an index. Without the tree, one node would receive about 150 MB.

On real processes (8 indexers, a searcher, 480 shards, 40,000 indexes, a key with quotas, TLS), `perf` attributed these shares of the samples to functions with `usage` or
`metering` in their names: 0.12% for searches of one index, 0.03% for 1,000 indexes, 0.34% for bulks of 500 lines to one index, and 0.17% for 500 indexes.
That omits inlined code and the hash table's own functions. Builds with and without counting were not compared, since this machine's noise is far larger.
With those indexes idle, the ledger did not change in 16 s.

## What failed

- The Python clients retry a 429 without a pause. With the usual 50 ms delay of a refusal, they used their 100 retries in 5 s and raised. A quota's refusal now takes 1 s,
  and all eight shippers of `tests/clients/test_quotas.py` deliver every line once the quota is raised.
- The measurement has no catalog, which showed that listing the indexes, to drop deleted ones, held each round for 8 s. Both uses of the catalog now have a short timeout.
- A request with no stored line added an all-zero entry for its key, and so caused a PUT. Such entries are skipped.

## Measured cost

These figures are from a development build on a busy 32-core machine. The last column is `cargo run -p dunlin-usage --example measure_usage`, which runs all nodes in one process.
A table also reads the stored object, four at a time, which the first row omits. With the `cloud` profile that makes it 0.18 s for one client, 0.66 s for 16 and 3 s for 100.

| | 9 nodes, 10 indexes | 9 nodes, 40,000 indexes | 1,560 nodes, 40,000 indexes |
|---|---|---|---|
| Table of all indexes; of one index; of a key that writes them all | 2-6; 1-2; 4-7 ms | 531-1,229; 1-6; 36-120 ms | |
| One collection | 2-22 ms | 75-162 ms | 0.03 ms of CPU time per node when idle, 0.5 ms with 500 indexes on each, 2-4 ms with 6,400 |
| Bytes that the busiest node receives in a collection | | | 5 KB when idle, otherwise up to 5 MB |
| The stored object | | 1.0 MB | 1.0-1.1 MB |
| Share of CPU samples during searches; during bulks | | 0.03-0.12%; 0.17-0.34% | |
