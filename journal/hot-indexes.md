# Serving a hot index

The placement that this entry describes was replaced: see `assigned-replicas.md`.

## Problem

At `tenth` the hottest index takes 416 searches and 36,000 lines a second. The surge p99 was 1,342 ms. The standing guess
(`overload.md`) was that searches wait while merged segments load.

We stopped guessing, and logged every slow search, leaf, chunk load, owner delay and event loop lag with its phases. The
guess was a minor cause. The logs showed these, in order of weight:

1. **One node per segment.** A 128 MB segment costs 3 ms per unique search. At 500 searches a second that is more than its
   one home has. 20,642 of 25,546 slow leaves had waited for a core, and 4,815 for bytes. The second choice did not help,
   because the queue delay that nodes reported left out the pool's lane, where large segments run.
2. **Too many roots.** Their number followed the CPU time of the leaves too, and a second cell came only after 32 roots.
   Each root loads every fresh segment.
3. **Slow machines.** About one virtual machine in ten lost 15-38% of its time to its host. A search of 32 leaves meets one.
4. **The owner's pacer** delayed a 50 KB fresh read by 270 ms behind somebody's 50 MB.

On these machines a byte costs about 45 ns of CPU, both ends together, so a one-core node moves about 45 MB/s.

## Changes

| Change | Reason |
|---|---|
| Adjacent segments form partitions of 1-2 M rows, keyed by shard and time | One request per partition: about 12 leaves, not 32. The key depends on the segment alone, so nothing moves as the index grows. |
| A partition has as many replicas as its load needs, and two from 20 searches a second | Removes the hot node, and gives a hedge a warm target. |
| Fetches and id look-ups go to the partition's home only | They read every column, five times the bytes of a search. |
| Cells follow the total load, and roots only the roots' own | Fewer copies of fresh segments. |
| A node's delay is its queue plus the part of a round trip that it did not spend serving | Sees a starved event loop and a slow network. |
| The owner announces a segment 150 ms before a refresh shows it, and 300 ms or more before a merge does | Searchers load it meanwhile. |
| Recent merges of a searched index stop at 12 MiB, not 32 | One level fewer to load. Larger merges only copy row groups. With partitions, more segments cost no more requests. |
| Small and fresh reads have a pacer of their own at the owner | |
| An owner asks for paced view checks only when it gets over 2,500 a second | 150 searchers went through relays for 500 checks a second, one more round trip. |
| Hits travel compressed between nodes | 110 KB per search of newest lines, over up to two hops. |
| Keys move to new searchers along a square curve over 15 s, and away from a draining one over 12 s | A linear share moved 45% of the keys in the first second. |

Partitions by `hash(segment) mod width` were the other candidate. Each change of the width would have moved a million rows
to cold nodes, every 28 s on the hottest index.

## What went wrong on the way

- **The first version was worse than the old code on separate machines**, though better on one. It hedged any late chunk
  load to the owner. A unit test showed the first flaw: when the owner is slow, every node of the tree is late, and all ask the
  owner. Hedges then required a probe to show that the peer itself lags. That was not enough. Under load most peers lag a
  little, owners went from 90 to 220 MB/s, and their pacers delayed fresh reads by 400 ms. Each node now has 0.5 MB/s for it.
- **The load estimate ran away.** A root multiplied each search's cost by the number of roots. With 96 roots, one 200 ms
  search read as 9.6 cores, clients kept the peak for 20 s, and more roots made the next sample louder. The hottest index
  reached 100 roots, and searchers loaded 620 MB/s for 14 MB/s of new data. The rate and the mean cost are now estimated apart.
- A root that skips a lagging home tells the second choice, which would otherwise wait 65 ms to find out that its parent in
  the fill tree lags. That report must not affect routing, or two second choices keep it alive between them.
- **Shrinking the cache to hold a memory budget caused a collapse.** A controller lowered the cache's bound when resident memory was
  high. Under load, 400 MB of that was pinned chunks and buffers, so the cache fell to 90 MB, searches loaded more, and 40% of them
  failed. It is removed (added in 28ac9b4). The budget is now stated as what we measured: 1.25 times the cache plus 512 MB per core, where
  the benchmark had assumed the cache plus 256 MB.
- **The benchmark gave searchers half of the cache that it allows.** It split the limit between memory and disk, and the disk tier
  repeats the memory tier. The limit is now all memory, at the measured 85 bytes per line and not 120.
- **Fetches at the partition's home** put 140 MB on single nodes with 170 MB caches. Each recent segment now has its own home for them.
- **An overloaded root cannot report its load.** The rate was counted when searches finished, so after the hot services changed one
  index stayed on two roots for 50 s. It is now counted on arrival, and a root redirects at once when twice the roots are needed.
- That overshot: one step went to 48 roots in 4 cells, all cold. A redirect now adds roots only, unless a cell would be overloaded,
  and other growth goes in steps.

## Results

One run each, full length unless stated. Rows add to the ones above, and other work on the query engine landed between them, so no
change has a figure of its own. The separate machines differ from run to run in how much time their hosts take.

| Change | `local`, 400 searches/s: p99, worst window | `tenth` |
|---|---|---|
| None (30 M preload) | 158 ms, 1,827 ms | 5 s windows of 0.6 to 2.1 s on the plateau; stopped |
| Partitions, replicas, hedges, adaptive checks | 91 ms, 2,296 ms | 0.5 to 3.4 s, with failures; stopped |
| Announcements, 12 MiB merges, new estimator, gradual drain, memory controller | 55 ms, 4,892 ms | Collapse; stopped |
| No controller, whole cache limit, fetch homes | 17.7 ms, 477 ms | 0.15 to 0.5 s, then 429s for 50 s after the hot services changed |
| Redirects, more cells; full preload from here | At 1,200/s: 4,892 ms, with 429s | p99 599 ms, p50 19.0 ms, 142 failures |
| Growth in steps; fetch homes for every busy index | At 800/s: 19.5 ms, 486 ms | p99 618 ms, p50 20.1 ms, 350 failures |

The last row gained nothing that one run can show. The slow period after the hot services change went from 15 s to 10 s, and
scale-in was worse. The 1,200/s run shared its machine with a load average of 150, and its plateau was at 77-122 ms until it tipped over.

A later run on the release build (9416133, 30 M preload, an indexer paused and a searcher killed) had a p99 of 1,396 ms. About 800 searches timed
out, nearly all from 390 s on. Scale-in is therefore the worst period, and may have been made worse by one of the last two rows: 142 searches failed in the whole
run before them. That is the first thing to separate.

## What remains

With warm caches `tenth` is on target. Three periods, in which many nodes are cold at once, hold most of the slow searches and nearly
all failures. All three are limited by bytes, at 45 MB/s per node. What we would try next:

1. **Fetch where the bytes are.** A cold fetch of 100 hits loads about 3 MB to return 110 KB. The owner, or a draining or older home, could
   return the rows instead, and the new home could load the chunks at a bounded rate.
2. **Bound a node's bytes in flight**, small and recent reads first. Loads outlive their searches, so an overloaded node keeps loading for
   clients that have gone.
3. **Let a new root or replica decline work until it is warm.** It now takes its full share at once.
4. **Admission that sees waits for bytes** (`admission.md`).

Bytes read more than twice stay at 56 MB at `local`. Not duplicating reads on busy nodes took that from 86-123 MB. The rest is probably
bytes that the capped caches evicted and needed again; the blob service cannot tell recent bytes from old ones.
