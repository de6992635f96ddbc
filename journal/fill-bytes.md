# Fill bytes

## Problem

At `tenth` searchers loaded 966 bytes per ingested line, against a target of 350, and nobody knew why. `dunlin_fill_missed_bytes_total` now has the cause, the kind of unit, and the
segment's age and size. The first runs with it were small, on a busy machine, so only their bytes count:

    dunlin-bench surge --profile local --line-rate 30000 --preload-lines 6000000 --time-scale 0.4 --search-rate 70

| Cause, late plateau, before any change | Bytes per line |
|---|--:|
| Fresh segments, loaded whole by every replica of a shard unit, standbys included | 190 |
| Small indexes: tiny refresh outputs, and two merges of them | 130 |
| New replicas. Standby counts followed the number of large units, and so changed every few seconds | 130 |
| Merge outputs, whole on slots and as columns on replicas | 90 |
| The rest | 30 |

Scale-in loaded 1,330, of which 760 went to new replicas, many of them on searchers that drained next. We had expected `_source` to dominate the plateau. It did not: copies did.

## Changes

One run each. The first row of changes holds several, which have no figures of their own.

| Version | Small run: plateau | Its scale-in | `tenth`: plateau |
|---|--:|--:|--:|
| Before | 616 | 1,330 | 966 |
| Owner fetches, standbys without traffic, a replica per 20 to 30% of a core, replacements that avoid the next to drain | 496 | 654 | 647, 660 |
| zstd between nodes, and the first rule of `cache-eviction.md` | 278 (about 430 uncompressed) | 404 | |
| 40% of a core for large units, moves from 25%, slots move with their fetched groups | 301 | 551 | 516 with an indexer killed; 408 in its last 70 s |

- **A standby that serves costs as much as any replica**, since it loads each fresh segment. It now loads only the searched columns of large segments. The window in which the hot services change had a
  p99 of 57 to 343 ms, against 168 with serving standbys.
- **Compression** gives 1.55 times. The reported figure is now the bytes received, so it does not compare directly with earlier ones. All zstd, the log's included, was a tenth of an indexer's
  profile. A megabyte costs each side about 12 ms of CPU on the test machines' network. On a cheaper network the gain is bandwidth alone.
- **Delay created replicas** in two ways. The CPU of transfers was charged to the units, and a preempted searcher reported elapsed time as cost. At three times the search rate a unit went from 2 to 53 replicas in
  0.6 s. Both are corrected, and a serving replica now feeds about 50 MB of new ones at a time.
- **Fewer moves kept too much on the old searchers**: new ones did 68% of the work, against a target of 70%. With moves from 25% of a searcher they did 79%.
  The small run is mostly idle and stayed at 63%, so there the limit falls to 12.5%, which gave 70.5% in one run. A second run was void, because the machine stalled.
- **Moving a slot's fetched groups first did harm.** Tens of slots shared the pace with one shard unit, which then served half loaded, and the small run's worst window went from 65 to 323 ms.
  All loads for fetches now share one turn. The pause and the round trip of a batch were also serial, so a move brought 70 MB of up to 140 before its timeout.

An undisturbed `tenth` run (3433607) then had 411 fill bytes per line and a surge p99 of 54 ms. The last two windows of scale-in were 260 and 320 ms, but **the worst window was 901 ms**, from three slow seconds of
the hottest index at 375 s. One of its shards was down to two replicas, because the planner discounted the load by 1.3 during scale-in. That is the likely cause, so the discount was removed. Its effect was not measured alone.

At three times the search rate (9a8dd2b, with gzip responses and before that last correction), the surge p99 fell from 553 to 94 ms, and no search failed. The change of hot services still had a window of 1.9 s,
down from 4.4, and scale-in 1.4 s, down from 7.4. Fill bytes were 792, down from 2,351.

## What remains

**The target is missed.** These are uncompressed bytes per line in the last 70 s of that plateau.

| Cause | Bytes | What would lower it |
|---|--:|---|
| Fresh segments of busy units, on each of about five replicas | 190 | Columns only, and one home for their fetches: about 55 less, by estimate. It needs a prefetch by column, or searches would wait for what the trials missed. |
| Small indexes | 90 | Smaller footers |
| Fetched row groups | 90 | Sources stored in row order |
| Searched columns of merge outputs | 65 | Fewer replicas |
| The same on standbys | 65 | Two standbys, not three, at some risk when the hot services change |
| Moves, and old segments | 45 | |

Every one of those trades latency for bytes that are under 1 MB/s per searcher, so none was built.

## Heuristics disabled in turn

    dunlin-sim --seed 2 load --indexers 2 --searchers 3 --surge-factor 4 --search-rate 100 --services 100 --line-rate 25000 --bulk-rate 40 \
      --time-scale 0.2 --memory-cache-mb 256 --preload-lines 8000000 --megabytes-per-second 60

One seed; the runs of another were cut off on the busy machine.

| Disabled | First 5 s: p99, ms | Later windows: mean p99 | Plateau's wait for loads, s | Fill bytes per line | Decision |
|---|--:|--:|--:|--:|---|
| Nothing | 387 | 67 | 12 | 184 | |
| Owner fetches | 609 | 90 | 17 | 239 | Kept |
| Trial searches of announced segments | 387 | 72 | 14 | 232 | Kept |
| Prefetch at a lease renewal | 387 | 79 | 17 | 201 | Kept |
| Every prefetch of a whole segment | 386 | 68 | 19 | 183 | Kept, for the wait |
| A separate queue for small rounds | 387 | 67 | 12 | 184 | No gain shown. Kept: this traffic never fills the queue, and one fetch from the store can |
| The store read past a late owner | 387 | 67 | 12 | 184 | No gain shown. Kept: no owner is slow here |

Delegation, its queue, the prefetch request and the fill classes are deleted.
