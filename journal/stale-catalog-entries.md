# Outdated catalog entries

## Problem

Cached entries never expire. Views revealed a newer version to searches, and owners revealed deletions to writes, but nothing
revealed a new mapping to a writer. After a `@timestamp` format was declared through another node, valid `dd/MM/yyyy HH:mm` lines
got 400 and `yyyyMMddHHmmss` lines were stored in 1970, indefinitely. Three more decisions read the cache and reached no shard:
`require_alias`, `max_indexes`, and the narrowing of a key's wildcard to a literal name, which gave 404 once that index was deleted.

The ordinary bulk (40,000 indexes, 2 M lines/s) must still make no call to shard 0.

## Options

Decided by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Ask shard 0 for every bulk | One node would see every name of every bulk, and all ingest would stop during its failover. |
| Expire entries, and delay each acknowledgement by that time | Writes would depend on clocks, and every node would poll for every name. |
| Push invalidations to all nodes | A change would wait for the slowest of 1,560 nodes, and a paused one needs a lease again. |
| Owners refuse every older version | Growth raises the version too. The hottest indexes would resend their batches and wait for shard 0, though an old placement is harmless. |
| Owners refuse an older version only if its validation rules differ, and the router confirms its own refusals | Chosen. A batch already carried its version and format, so the owner compares one more integer per index. |

## Decisions

- **The owner's refusal is per operation and logged**, like that for a deleted index. An unlogged refusal of the batch could not
  rule out that an earlier attempt was applied, and the repeat has a new batch id.
- **Refusals are confirmed before anything is sent.** Repeating only the refused items afterwards would reorder the items of one id.
  Every refusal is confirmed, malformed JSON too, so no list of mapping-dependent errors has to be kept right. Such a bulk
  costs one batched look-up, and gets 429 if shard 0 is down for 8 s.
- **After a refusal by an owner, the router waits for the newer entry.** Shards log a version before it resolves, so immediate
  repeats would use up the routing rounds.
- **A written document names its own index.** The outcome had one index per target, which was wrong if a second round resolved
  the target to another.
- **`max_indexes` is checked in the creating transaction.** A count per node let concurrent nodes each admit the remainder.
  Scanning the names for every creation would be quadratic, so the scan is repeated only when an upper bound reaches the limit.
- **Keys keep their 4.5 s cache**, since no shard sees a key. An invalidation now waits that time out before it is acknowledged.
- **`require_data_stream` accepts a plain index under `logs-*-*`.** Elasticsearch's built-in template makes those data streams.
  Here a write without the flag may have created one first, and a shipper that sets the flag would then lose every line.

## Evidence

Five HTTP cases fail on 0.1.0 and pass now. The simulation takes names through mappings, templates, deletions and aliases while it
writes: 400 seeds checked 268,032 writes in 9,779 completed cycles with no violation. Removing the owner's check or the router's
confirmation is caught by seed 2. Ingest throughput was not timed.

The simulation's first version used `epoch_second` as one format, and reported false violations: the default format already reads
ten digits as seconds.

## Reads that decide a write

Look-ups at shard 0 rest on its ownership lease, as views do. Simulation seed 12734 showed what that costs a write: a deposed owner whose clock had stopped resolved
the name in `DELETE /index` to nothing, and the real owner then durably deleted that empty list. Making every mutation wait for a log write, as we had, did not help,
because the wrong decision came from the read before it.

| Option | Verdict |
|---|---|
| Send names in the mutation | It fixes deletions, but not the 404s, key updates and alias writes that never reach a mutation. Authorization would move into the catalog. |
| A separate barrier request before the reads | With two leaders, the read may reach an older owner than the barrier did. |
| Probe for every look-up | The first write to each index at each router would wait for the store, although its shard checks the entry anyway. A restarted indexer has thousands of those. |
| **Probe within the read, where no shard checks the result** | Chosen. |

That covers every catalog read of a request that changes something, aliases as write targets, and refusals by the router. Each costs one store request, shared by the reads of 25 ms.
A bulk through an alias is therefore one store latency slower. Searches, the name in a get, and the validity of an API key still rest on clocks.
