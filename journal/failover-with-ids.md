# Failover with an hour of client ids

## Problem

After a zone's loss at `tenth`, writes failed for 42 s. One successor loaded 54 M ids: 432 MB, or 3.5 s of its link. The indexers' logs of a later run show where the rest went.

| Evidence | Cause |
|---|---|
| 62 M ids took 13 s, and 24 M took 5 s | About 40 MB/s from a store that cold searchers saturate, in two dependent reads per segment |
| A shard was replayed after 1.7 s and restored after 4.0 | The replay shared its part of the CPU pool with the sorts, so searches and writes without ids waited for ids |
| Busy services have ids only in the preload | Every index with an id in the last hour was loaded |
| One indexer got 7 of 16 shards | The leader died too, and its successor knew no shard's load |

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Result |
|---|---|
| Start from the segments' filters | We had assumed a quarter of the bytes. But they hold every identifier and word of a row at 20 bits each, so from four keys a row they are larger than the hashes. A bulk needs all 64 slices. |
| Store sorted 40-bit hashes | 3.5 bytes per id and no sort, for a new segment format. It moves the limit by 2.3 times, and still reads the busy store. |
| Load only the window's ids | Already so. The benchmark's whole preload arrives within the window. |
| A standby with the hashes in memory | No load at all, for twice the memory |
| A standby that reads the store | Two reads for each small segment at each commit: about 270 a second at `tenth` |
| **A standby that copies the owner's sorted hashes to its disk cache** | No store request, sort or memory. The takeover reads its disk and builds the filter. |

The leader publishes a standby for each shard, so the plan outlives an election. It spreads each zone's shards by load over the other zones, and a failure follows that plan unless another indexer is far lighter.

## Measured

| | Before | After |
|---|--:|--:|
| `client_ids_delay_failover`: 11 M ids and a store of 16 MB/s, one run | 7.7 s | 2.7 s |
| `surge --profile local --disturbance zone-killed` with 60 M lines, 3 indexers and 4 shared cores, one run: bulks' p99 in that window; slowest request | 4.8; 5.3 s | 2.6; 4.05 s |
| `tenth` with a zone killed, one run each: until the last successor had its ids | 42 s | 7 s after the kill, and within 1.1 s of the claim for all but two of the 16 shards |

Writes still failed in that run, for [other reasons](bugs/shard-moves-overload-their-targets.md). Its takeovers served after 2.2 to 4.1 s, of which fencing and replay took up to 3.6 s on the saturated store.
None was prepared, since a killed process refuses connections and is removed at once.

## Costs

- At `tenth` an indexer received 1 to 2 MB/s from other zones as a standby, and up to 6 after moves. A segment's hashes are copied again after each merge.
- The copies may take three quarters of the disk cache. An indexer without one is no faster.
- Each standby asks each owner every 2 s, also for a shard without ids.
- A second failure before the new standbys have their copies, a full restart and a failover to an empty indexer still read the store.
- A bulk has one response, so its lines without ids wait with its others.
