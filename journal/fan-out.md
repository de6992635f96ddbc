# One index on many shards

## Problem

`hot-index` first ran at 4f37894, with 300 searchers on about 130 usable cores. From 110 s and 2,200 searches/s on it answered one search a second, and did not recover when the rate fell to 574.

- **The trigger was memory.** Searches read about 35 bytes of each row, so the first shards' units had working sets of 125 to 180 MB, and the caches 183 MB. A replica for each 15% of a core put two or three such units on each
  searcher. Fills reached 8,000 bytes per line.
- **The overload then sustained itself.** A search needs every shard. One refused it after the others had done their part, and it was repeated at a second root. Each admitted search cost 44 shard calls, 2.7 root calls and 11 probes.
- **Each growth of the index was an incident.** A new shard was not in the table, so hashing gave every search of the index to one searcher.

## Wrong guess: fewer shards

We first meant to stop an index at one shard per indexer, to save two thirds of the calls. The coordinator's log ended that: 96 M rows are 3.3 GB of searched columns, so caches of this size need about 30 units
however the rows are sharded. Fewer calls need larger searchers.

## Changes

| Change | Evidence |
|---|---|
| A unit gets no more replicas than its share of the caches holds, and one that fills 40% of a cache gets whole searchers | Only the runs below |
| A shard unit has at most a row per 64 bytes of cache | The same |
| A root has at most 128 shard calls per core in progress for one index and tenant. Others wait 6 s, or 250 ms in a lasting overload, and get 429 | Answered in the last 5 s of overload A: 923, and 0 without it |
| The receiving searcher is the root of a search of four or more shards, with no second root | 923, and 736 without it |
| At most one call in 16 causes a probe | Answered in the last full 5 s of overload B: 825, and 440 without it |
| A new shard is searched on an earlier shard's replicas for 3 s, and enters the table there. So does a slot that takes over rows from a busy unit. | Worst window of the growing index: 45 ms against 989 at first. After other changes, two seeds: 333 and 647 against 927 and 647. |

Each figure is one simulated run. Both overloads offer about four times the capacity.

    dunlin-sim load --control --services 1 --indexers 3 --first-index-shards 16 --modelled-indexer-line-rate 1000 --search-rate 130 --byte-cost-nanos 800 \
      --searchers 16 --line-rate 300 --bulk-rate 20 --time-scale 0.2 --message-cost-micros 250      # A
      --searchers 96 --line-rate 60 --bulk-rate 5 --time-scale 0.13 --message-cost-micros 1800      # B
    dunlin-sim load --surge-factor 1 --services 1 --indexers 8 --searchers 40 --search-rate 900 --line-rate 500 --bulk-rate 30 \
      --time-scale 0.06 --message-cost-micros 600                                                   # the growing index

## What failed

- The first bound was released when a search fell back to the root's own views. In an overload views are late, so searches escaped it, and the simulation collapsed as before.
- With a cost only per message, the simulation did better **without** the bound: deep queues share packets, and its scans are free. Overload A charges for bytes instead.
- One unit for the rows that overflow a shard unit, in place of slots by period, saved no call (1.11 per search against 1.07). 1331cce removes it.
- LZ4 on partial results cut the replies of 23 real shards from 126 to 86 KB per search. That saves about 0.5 ms of network CPU, and the compression cost as much. It is removed again.
- The bound counts calls, not their cost. With searches of 130 ms on four simulated searchers it admitted over 2 s of work, and about half of the capacity was lost. Many tenants that overload one index together multiply it too.

## On separate machines

One run each. The second is 22d3331, on 150 machines of two cores.

| | 4f37894, 130 cores | 22d3331, 230 usable cores | Target |
|---|--:|--:|--:|
| p99 at 574 searches/s, ms | 65 to 109 | 44 to 47 | |
| p99 from 1,000 to 2,000 searches/s, ms | 399 to 1,315 | 105 to 262 | |
| p99 from 2,300 to 3,200 searches/s, ms | Failures | 164 to 486 | |
| Answered on the plateau, of 4,300 a second | 1 | About 2,800, falling to 1,800 as the index grows | All, within 250 ms |
| The others | 429 or a 10 s timeout | 429 | |

**The target is missed, for lack of CPU.** Late on the plateau an answered search costs 106 ms, of which two fifths are in the kernel. It makes 25 shard calls, 20 leaf calls and 6 fetches, and visits 960 segments. At that cost
4,300 searches/s need 450 cores, and the 574 after scale-in need 60 where there are 40.

## Where the CPU goes

A profile on one busy machine, with 23 shards and 4 M rows: searching segments 29%, system calls 15%, compiling the plan once per shard 5%, merging 5%, and encoding replies and decoding requests 4%. Outside segments and
system calls no function of ours has over 2.1%. On separate machines TLS is under 2%. So no local change gains much, and the cost follows the numbers of calls and segments.

One searcher with one shard of 2 M rows took 2.04 ms per search without a result cache, 1.92 ms with the default 32 MB, and 1.77 ms with 512 MB. We had planned to compact the cached percentile sketches, and dropped that.

Asking each shard for only its share of the hits was not built. Hits are about a quarter of the replies' bytes by estimate, and encoding and merging them about 1% of the CPU.

Planning is no bottleneck at 10,000 segments. In the `metadata` example, a warm count over an index with 658 KB of views took 7 to 10 ms of CPU on all nodes together, and over 3.4 MB of views 91 ms.

## A full hour of lines, by extrapolation

On one busy machine, with 23 shards on 8 searchers, a search cost 13.3 ms of CPU with 1.8 M preloaded rows in the last hour, and 18.2 ms with 14.4 M. That is 0.39 ms per million rows. A full hour is 1.1 billion rows, so
**a search would cost about 440 ms**, and 4,300 a second would need 1,900 such cores. This extrapolates 77-fold from one run of each size. The slope includes the fills and the multi-day searches.

    tests/scale/measure_searcher_doubling.py --profile hot-index --searchers 8 --rate-per-searcher 3 --line-rate 10000 --time-scale 0.25 \
      --preload-lines 24000000 --preload-seconds 130     # and a template with 23 shards
