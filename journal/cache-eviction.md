# Eviction when the last hour barely fits

## Problem

With owner fetches, the end of scale-in at `tenth` still had a p99 of 500 ms. Searchers read recent segments from the store 85 to 120 times a second, and most slow searches were of small
indexes, some over only five minutes. Every cache was full: the owners' together hold about the last hour, and so do those of the 20 remaining searchers.

## Causes

| Cause | Change |
|---|---|
| An owner demotes old segments, but one read promoted a whole file again. Multi-day searches thus evicted the last hour. | A demotion lasts. |
| The segments of a released shard stayed as long as any others. After a failover the p99 went from 60 to 350 ms and stayed there. | A release demotes them, and a new ownership ends that. |
| Owners evicted a 20 KB segment as readily as a 10 MB one, though either miss delays a search. | A file of up to 2 MiB outlasts larger ones, until twice the capacity has been written. |
| A full memory tier keeps a new chunk in 3% of its capacity until its first hit. That is seconds, and a small index is searched every 20 s. | The load of a recent chunk counts as a hit. Old scans still cannot flush the cache. |
| A move left behind what only one search had read, and owners do not keep old segments. | A replacement loads all that searches read in five minutes. |

A separate memory tier for fetched groups was considered. It needs a second look-up and a rule for the split, and the hit on load gave the searched chunks enough protection.

## Result

The changes ran together, once, in a run that also killed an indexer and so lost a sixth of the owners' caches. The run before had no such loss.

| p99 of the window from | 360 s | 370 s | 380 s | 390 s | 400 s | 410 s |
|---|--:|--:|--:|--:|--:|--:|
| Before (434412c), ms | 156 | 199 | 284 | 330 | 436 | 491 |
| After (2d69126), ms | 51 | 60 | 70 | 238 | **588** | 364 |

The slow searches were now of the largest index, whose replicas served before they had loaded (`fill-bytes.md`). A fixed tier of 20 searchers still drifts to 330 ms once the hour exceeds the caches.

**Bytes read more than twice are not 0**, but 400 to 700 MB a run, while the mean is 1.67 reads. A small read is sent twice at once, so any second load of it is a third read. Without duplicates, evictions would still cause some.

## Multi-day searches

At `tenth` their p99 was 268 to 467 ms in three runs, against 892 ms in the one run of d45b8ef. On one busy machine, side by side, it was 222 ms against 290. A second such pair was starved of CPU and failed requests on both sides.

## Idle time, weighted by size

`quick_cache` treated every chunk alike, and could not tell whether a load would evict something better. So warming kept its own estimate of free memory, and touched its chunks every 4 s.
Searches read a chunk of over 120 KiB about a sixth as often as a smaller one (`cache-warming.md`), and either miss makes a search slow.

| Option | Verdict |
|---|---|
| Decayed use counts | Not built. A cache that is full of often used chunks would evict each new segment before its second use. |
| A fixed number of minutes that a large chunk counts as older | Not built. The groups of the newest hits would never stay, however often they are fetched. |
| A queue for each size class, and the longest idle time multiplied by 1, 4 or 8 | Chosen. It needs no time constant, and anything in constant use stays. |

The same figure admits loads that no search waits for: a chunk is loaded if the next victim has been idle for longer than the chunk is expected to be. That is twice the interval of its misses for a copy, 40 s for a warmed
aged segment, and 100 s for one that its owner still has. A chunk of an old segment has a factor of 64 until its second use, which keeps the resistance to scans.

**What failed.** That factor evicted old chunks within seconds on a full searcher, so multi-day searches 10 s apart never had a hit: 764 MB of them were loaded again, against 411 before. The tier now remembers the keys of the latest
such evictions. A later run, with 1,400 indexes instead of 100, loaded 26 MB again.

Evicting the indexes that are idle for a quarter of the chunks' time was built, and dropped without a run: `column-indexes.md` now limits them by their own use.
In a profile of random hits on 60,000 chunks, the look-up and the queues took 13% of the samples, and `quick_cache`'s look-up in the same process 17%.
