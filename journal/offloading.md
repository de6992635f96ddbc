# Offloading a search to the homes of its segments

## Problem

A shard unit is on one searcher, so that a cheap search costs one call. With a full hour that unit has up to 8 M rows per core. A drill-down step costs 2 to 50 ns per row, so it ran for 0.1 to 2 s on one core
while the tier was two thirds idle. Its first use of a column also loaded that column for the whole hour, although the segments' homes already held every column (`cache-warming.md`).

## Options

| Option | Why not |
|---|---|
| Smaller shard units | Every cheap search would pay 10 to 20 calls, at about 0.4 ms each on both ends. Not run. |
| Decide from the plan's estimate | It knows nothing of cached results or in-memory indexes. A replica would offload searches that it can answer in 1 ms, and so never build the indexes that make them cheap. Not run. |
| **Start locally, and decide from what the first segments cost** | Built |

## Design

- A search runs one large segment per core at a time. Once it has used 6 ms per core, and the last step predicts 12 ms more, the remaining jobs go to their homes, with one call per searcher. A call must carry 2 ms of work.
- A job that lacks 64 KiB, or its footer, goes to its home at once. Every third such miss of a segment also loads the chunks in the background, while the searched columns leave room. So frequent columns end up on the replica.
- A home that is late by 40 ms is hedged locally, within the budget of one request in 16, and then gets no job until its delay has decayed.
- A job is offloaded only before its first round. Later it would hold pinned bytes while it waits for a home that may wait for its own, and two searchers could deadlock.

## What failed

- Without a hedge, a search that met one paused searcher as its root, as a leaf and as a home took 360 ms. With it, the home was never probed, since the hedge ended the request. It is now probed afterwards.
- A searcher that stood in for a paused replica offloaded to that same replica, which was a home too.
- The hedge first ran with the home's placement. It therefore did not ask the home for chunks, and read aged segments from the store.

## Gain

**Its gain by itself was not measured.** The only run with this change alone is the first column of the table in `cache-warming.md`, whose tail was store reads. With four searchers a search can also gain little.
Tests show that a cold replica executes under half of a search's segments itself, and none elsewhere once its misses have repeated.

## Since shard units are small

A shard unit now has at most 1 M rows per core ([unit-sizes.md](unit-sizes.md)), so the first option above was taken after all, and offloading by CPU time is removed. 08fc916d's parent has it.
Only a job that lacks columns still goes to its home. It does so whatever the home's delay, and is hedged only to another replica of the home: running it locally loaded the same bytes from that late home.
