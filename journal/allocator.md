# The allocator

The project started with the system allocator, because 1,500 searchers must fit on one machine and mimalloc
with huge pages took 10.3 MB in a four-thread test process, against 1.4 MB. Two profiles changed that:

- A 250 KB RPC cost 260 µs of CPU with glibc, and 70 µs with its trim and mmap thresholds raised; bare TCP
  costs 41 µs. glibc unmapped each large buffer, so the next one was page-faulted again.
- In a surge, `malloc` and `free` were about 16% of searcher CPU. Raising the thresholds does nothing for that.

`dunlin` now uses mimalloc without transparent huge pages, which took 2.5 MB in the same test process.

## A last-in, first-out cache in front of it

mimalloc still had 10 to 21% of a searcher's samples, and nine tenths of those in its fast path were one instruction: the load of the next free
block. It hands out a whole page of a size class before it reuses a freed block, so a search's few hundred short-lived allocations walk through
megabytes that other processes have evicted from the CPU caches.

Each thread now keeps up to 64 KiB of freed blocks per size class and returns the newest. With a switch, alternated four times, in CPU microseconds per search:

| Search | Off: median (worst) | On | Gain |
|---|--:|--:|--:|
| An empty count | 140 (148) | 118 (132) | 1.16 |
| a: newest 100 | 378 (416) | 297 (341) | 1.22 |
| b: error word | 1,207 (1,416) | 973 (1,011) | 1.30 |
| c: trace id | 218 (249) | 186 (225) | 1.23 |

That version linked the blocks through their first word, and kept 4 to 8% of the samples for the same load. The pointers are now in an array. That gained 0 to 10% more, which is within the noise.

| Alternative | Result |
|---|---|
| jemalloc or tcmalloc, preloaded, which have such a cache | An empty search cost 149 to 202 µs against 222 to 232. The run's other figures were void (`postings.md`), and both need a C build of their own. |
| Transparent huge pages | They halve a miss in a test program. An idle node took 32 MB against 21, past the budget of 30. Not used. |

## Huge pages for busy searchers only

On `hot-index`, a searcher's profile is flat. The two largest functions of the engine, about 5% each, gather and scan the column of the condition that makes each search unique, so no cache can serve
them. Nearly all the rest are cache misses on tables and trailers. Huge pages shorten every miss, and an idle node need not have them.

The commit "Move a busy searcher's heap to huge pages" collapses each resident 2 MiB range with `MADV_COLLAPSE`, using at most a tenth of the CPU time. Two searchers shared a small `hot-index` run
(6 M lines, 60 to 290 searches/s, a busy machine), and only the first had it. These are the first one's CPU per chunk look-up over the second's, in windows of 8 s:

| State | Ratio |
|---|---|
| Before | 1.10, 1.09, 1.01, 0.96 |
| While 330 of 470 MB were collapsed | 1.10, 1.07, 1.08, 1.05, 1.02, 1.03 |
| Afterwards, with the passes stopped | 0.90, 0.88, 0.89 |

So huge pages save 11 to 14%, with no more resident memory. But collapsing cost about as much as it saved for the first 48 s, which is over 10 ms per range on this virtual machine, and a search that touches the range waits meanwhile. A surge
lasts minutes and is judged by its p99, so the change was removed. Allocating the chunk cache from huge pages in the first place would avoid the copy, and needs an allocator for that cache.
