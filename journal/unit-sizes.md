# The size of a shard unit

## Problem

At `tenth`, the change of hot services caused 13,350 slow and 702 failed searches in 17 s, while the tier was 44% idle (`where-time-goes.md`). Two indexes had 61% of them, and both had a full shard unit of 8 M rows.
The index of 3 M rows had 6%, and the two smaller ones none to speak of, at the same 450 searches a second.

## Options

By calculation, for 8 M rows on one-core searchers. In its first 10 s a newly hot index needs about 0.6 cores per million rows, since every panel is new and no run has indexes. A call costs 0.8 ms, and a searcher loads 70 MB/s.

| | Offload to the homes when saturated | **A small shard unit, and older rows always on their homes** |
|---|---|---|
| A saturated root's cost per search | 6 ms for 15 calls, against 9 ms for the scan. It needs other roots too. | 2 ms for 4 calls, and 2 ms for its own rows |
| A new replica loads, and then builds indexes for | 360 MB in 5 s; 1.3 s | 45 MB in 0.7 s; 0.2 s |
| Bytes for ten replicas | 3.6 GB | 0.5 GB |
| Calls per search in a steady tier | 0, or about 20 for a drill-down step | 4 for a new search, and 1 or 2 for a repeated one, whose root caches the results of closed homes |
| Copies of the searched columns | Up to four, and the home's | The home's replicas |

The first was not built. Stripes, which give each of a fixed number of units every n-th segment, were rejected too: every search would call all of them, and no root could cache their results.

## Design

- A shard unit has the small segments and the newest 1 M rows per core. Its large segments already have their homes, which load them before they leave it.
- A home has 1 to 2 M rows of one index and shard, times the square root of the cores. Before, a sparse index had homes of 0.25 to 0.5 M rows. The period's length follows the segment's density,
  and its key is its first sequence number. So neighbours that round the density differently share slots, which an earlier attempt lacked (`cost-gates.md`).
- Each search ends the shard unit between 0.75 and 1 M rows, by a hash of its shape. A new home therefore gets its searches over 15 s or more. This replaces the rule that started a slot on the replicas of its shard unit,
  which applied only if no other index and no fetch had put the slot into the table.
- Segments of late lines have a low density, and so a home of their own, which even a range of one minute would call. The shard unit keeps the newest of them, up to a third of its rows. That saves a call per shard, by calculation.
- No search is offloaded for its CPU time any more (`offloading.md`).
- Units whose first two candidates are equal share one call, unless the root caches their results. Its gain was not measured.

## Measurements

`tests/scale/run_surge_namespaces.py --profile smoke --search-rate 60`: 45 M rows, and 4 to 30 one-core searchers that share 6 cores of a busy machine. A patch of the generator sent half of the hot searches to the largest index
when the hot services changed. It has 9 M rows, and went from about 20 to 175 searches a second. One run each; the first two ran side by side, and the host stalled both at times.

| | 5e830a66 | This layout alone | fadcdc87, with the new planner, warming, indexes and hedges |
|---|--:|--:|--:|
| Logged slow searches in the 20 s after the change | 3,925 | 1,499 | 19 |
| Until searches were fast again | not within 45 s | 7 s | 2 s |
| Failed searches in the whole run | 2,779 | 919 | 1, from empty caches |
| Working set of the shard unit, MB | 426 | 70 | |
| Missed by searches and loaded by new replicas during the change, MB/s | 54; 49 | 23; 37 | 14; 34 |
| Before the change: leaf calls per search; searchers' CPU per search, ms | 0.70; 3.6 | 1.29; 4.5 | 0.83; 4.1 |

At `tenth` on separate machines, one run each, the change of hot services caused about 550 failed searches at 5e830a66. At 9b7ab110, which has all of that last column's changes, it caused 4, and about 3,300 slow ones in 5 s. Its window had a p99 of 1.8 s.
**So the rule of 2 s is missed.** Most of those searches waited for the cores of a few homes, until those had further replicas.

**The cost is the calls of a steady tier.** The lower CPU of the last column has several causes. By calculation, the hottest index of `curlew` needs about 120 calls per new search on one-core searchers, where it needed 40.
Its homes have many replicas each, so a planner that put neighbouring homes on the same searchers could merge those calls. That is not built.

## Hedges in a surge

Each entry node may hedge 50 late searches before its budget binds, and a large tier has many entry nodes. So nearly every search of a newly hot index also went to its other saturated replica: the planner saw 420 requests a second for 175 searches.
A second root or leaf now starts such a request only when no first attempt of its tenant is queued, or after 1 s. In a model of two schedulers at 1.5 times their capacity for 1 s, 750 searches of two steps ran 1,573 steps instead of 2,266,
and the longest took 0.6 s instead of 1.3 (`hedges_add_no_work_to_saturated_searchers`). Its gain on a cluster was not measured by itself. Refusing the hedge was rejected: the search would then fail if its first root had stopped.

## Wrong guess: cheap searches wait behind a saturated tenant

The scheduler adds inline slots while the runtime is slow, and we suspected that this feeds on itself until the runtime's queue replaces the scheduler's. It does not. With 300 connections saturating one core with searches for 100 or 500 hits,
another index's counts had a median of 2 to 3 ms and a maximum of 14 to 34. A threshold three or fifty times as high changed nothing. That searcher made no calls to leaves.

## Ranges

An index left its range at 100,000 rows per core. At `tenth` that gave 840 indexes a shard unit, most with one replica and so without a hedge, and a look-up over 10 or 50 names called about ten of them.
The limit is now 300,000 rows, as for local fetches, or less if 50 such indexes would not fit in a cache. By calculation such a look-up calls 3.5 shard units instead of 10.5, and a range has 2.4 M rows instead of 1.3.
