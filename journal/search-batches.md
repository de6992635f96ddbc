# One search on several cores

## The problem

A segment of a large search costs about 90 µs, below the 250 µs at which it went to the pool, so such a search used one core. With costlier segments, one task merged every result.
The speedup on 8 cores was 0.9 to 4.2 ([baseline](scale-baseline.md)). One pool job per small segment had halved the latency for 60% more CPU.

## The design

After about 1 ms, a search with more than that left sends its remaining segments to the pool, if a core is idle. One worker per core takes batches of 0.5 to 3 ms, with one scheduler slot for each batch.
A worker merges into its own result on the pool. Results of 64 KiB or more then merge in pairs, also on the pool. While hits can still rule segments out, each batch merges into the search's result.

It costs memory: each worker holds up to about 32 MiB of buckets that others may hold too. That is reserved from the tenant's share.

## Measurement

`dunlin-bench scale last-hour --sparse --sizes 16000000 --measurements largest-search --searcher-cores 5`, on 7 cores of a machine that was compiling. The index had 118 segments. **One run each**; every answer was right.

| | Before | With batches |
|---|--:|--:|
| Newest lines on 1 core, ms | 9.6 | 12.8 |
| Speedup on 5 cores | 1.15 | 1.78 |
| On 5 cores, ms (derived) | 8.3 | 7.2 |
| Grouped percentiles on 1 core, ms | 175 | 208 |
| Speedup on 5 cores | 2.16 | 2.28 |
| On 5 cores, ms (derived) | 81 | 91 |

These runs do not establish a gain: the one-core times rose by as much, from noise or from the change. The target of 5 on 8 cores was not measured.
No profile was taken. The untested explanations for the percentiles are that a segment is never divided among workers, that the largest segments start last, and that `finalize` is serial.

## The serial parts

`perf` samples by millisecond, of percentiles by pod over time on 10 M rows and 8 cores, showed 12 of 48 ms on one or two cores: the first segment of each of three passes, the last merges and `finalize`.
In between, about 6 of the 8 cores were busy. Other processes used those cores too, so that is no clean measure of the gaps between batches.

| Cause | Change | Cost |
|---|---|---|
| The largest segments are the oldest, and started last | Jobs without hits start in descending order of cost | A partial response may lack the newest segments, not the oldest |
| A core idles between two batches | An aggregation's batch lasts up to 24 ms, and starts no job after 3 ms if another search waits | |
| The I/O thread freed each segment's result, and copied the last worker's | Uncached results are freed on the pool, and the smaller result merges into the larger | |
| A busy node gave each search one result per core | A further batch starts only on an idle core | No saving of CPU was shown |

`scale last-hour --sizes 20000000 --measurements largest-search` on 8 cores that the indexer and other work shared, for grouped percentiles. The changes were not measured separately.

| | On 1 core, ms | Speedup on 8 |
|---|--:|--:|
| Without the longer batches and the segment-wide dictionaries, in a build without LTO | 439 | 2.97 |
| With all changes, at a load of 66 | 550 | 4.53 |
| The same, at a load of 16 | 309 | 4.52 |

So the batches stay, but the target of 5 is missed. The newest lines, at 23 ms on one core, had speedups of 0.80 and 1.42. A segment is still never divided, and each pass still starts on one core.
