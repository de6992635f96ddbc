# Caches during scale-out and scale-in

## Problem

`surge --profile local` had a p99 of 1.2 to 2.2 s at `--time-scale 0.35`, and scale-in was slower than in 0.4.0. A temporary patch logged each load's cause, sources and duration at full size.

| Cause | Evidence at c5652622 | Change |
|---|---|---|
| Every loaded chunk was also written to the disk tier. | The nodes wrote up to 1,000 MB/s to their shared disk. On the plateau, 5,400 slow loads spent a mean of 270 ms on disk reads. | A chunk is written when memory evicts it. One that a remote home has is never written. |
| Misses waited for the disk hits of their round, and small rounds for large ones. | From the code | They run together, and a round has half of the disk's threads. |
| Warming competed with searches. | From empty caches it loaded 3.7 GB, while searches waited 5.5 s for a turn to load 3.9 GB. | It pauses while searches or new replicas wait for 4 MB per core. |
| The planner took the smallest cache for every searcher's. | The first three searchers, with 2.3 times that memory, gave up most of their bytes. | Limits follow each searcher's capacity. |
| Scale-in moved a unit several times, and rarely to a searcher that had held it. | It loaded 19 GB, of which 9 were warming. | A unit prefers a searcher that has served it. In scale-in, a large and quiet unit goes straight to one that stays. |
| Bursts of wide searches added and dropped replicas. | At `tenth`: 1,036 changes of a count, and 100 GB loaded by new replicas of ranges and slots. | A unit that needs a dropped replica again keeps its replicas for 2 minutes. |
| New replicas copied chunks that one search had read. | Shard units at `tenth` had working sets of 60 bytes per row. | Those with under 3 reads stay on the home. |
| A searcher counted departed units against its memory for 5 minutes. | From the code | It forgets them at once. |
| Small segments were warmed, although owners keep them longest. | 120 of 854 uncompressed fill bytes per line with `--sparse` | Only segments of 1 MiB or more are. |

## Results

One run each, in this order, on one 32-core machine, without link-time optimization. Other work landed in between. **No change has a figure of its own**, since a run takes 7 to 12 minutes and smaller clusters do not show the problem.
The first run's virtual CPUs waited 3,647 s for their host, so it overstates the gain: earlier runs of that design had 1,239 to 2,229 ms. Before the later runs, a process touched 100 GB of the machine's memory once, and the wait was 20 to 186 s.

| | c5652622 | Write-back, pauses and the planner | And one copy of rare chunks | And the rest |
|---|--:|--:|--:|--:|
| Time scale | 0.35 | 0.35 | 1 | 1 |
| p99, ms | 3,286 | 281 | not recorded | 115 |
| Worst window of scale-in, ms | 4,748 | 776 | 1,755 | 776 |
| Worst window of the ramp, ms | failed | 1,468 | 1,396 | 717 |
| Failed searches | 174 | 9 | 5 | 0 |
| Fill bytes per line | 4,283 | 1,623 | 1,578 | 1,314 |
| Peak MB of a normal searcher, of 4,096 | 3,971 | 4,193 | 4,437 | 4,140 |

### Against 0.4.0

Three alternating runs of each at time scale 0.35, with link-time optimization. Virtual CPUs waited at most 25 s. 5491d1e3 also has work on index memory, admission and wide searches. `docs/performance.md` has the other figures.

| | dfd576cd | 5491d1e3 |
|---|--:|--:|
| p99, ms | 2,640; 957; 832 | 142; 99; 144 |
| The window in which the hot services change | 7,211; 618; 6,793 | 71; 52; 65 |
| Id look-ups; target 200 | 3,065; 1,342; 966 | 330; 273; 350 |
| Drill-down steps; target 200 | 6,861; 3,702; 2,720 | 222; 143; 320 |
| Peak MB of a normal searcher | 4,164; 4,033; 4,061 | 3,981; 3,903; 3,963 |

The `--sparse` cluster of `cache-warming.md`, alternately, on a machine with a load average over 50:

| | dfd576cd | 5491d1e3 |
|---|--:|--:|
| p99, ms | 18.4; 29.4; 15.6 | 18.4; 28.2; 14.6 |
| Searcher CPU on the plateau, cores | 0.74; 0.77; 0.69 | 0.79; 0.70; 0.66 |
| Fill bytes per line, as received | 513; 525; 537 | 706; 799; 735 |
| Uncompressed | 788; 754; 786 | 895; 998; 916 |

**Not warming small segments did not lower those bytes.** Warmed and moved large segments are now the larger causes, and they travel uncompressed.

## What failed

| Attempt | Result |
|---|---|
| 64 disk threads that allocate their own buffers | The peak rose by 240 MB in that run. There are now 32, and the caller allocates. |
| With a disk, choosing the warmed segments by demand alone | Three searchers lack room for the hour, and dropped the aged segments that only the store has. Age now decides what is loaded, and demand what stays in memory. |
| Starting the kernel's write-back for each file or chunk, to avoid bursts | In a test program on a shared disk, reads had a p90 of 90 and 48 ms, against 61 ms with a burst and 40 ms without writes. Not built. |

Evicted chunks in the disk's queue are no longer shared with the memory tier, so the queue is now at most 64 MiB. It was 128 MiB in the full-length runs.

## What remains

The last full-length run had 1,508 searches over 90 ms from the ramp on, and the target allows about 1,240 over 100 ms.

| Searches | Cause |
|--:|---|
| 595 | Scale-in, without wide searches. The three remaining searchers each load 150 MB/s at 70% of a core. Derived caches hold 1,600 of their 2,867 MB. |
| 350 | The first half of the ramp, likewise. Homes warm 11 GB, and standbys copy 3 GB from the busiest searchers. |
| 388 | Wide searches, mostly in their views. |

A hot shard unit still grows by copies. Partitioning it over its homes would cost its root about 30 calls for each search, which is more than the search, so it was not built.
