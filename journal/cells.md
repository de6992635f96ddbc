# Cells, roots and fan-out

The placement that this entry describes was replaced: see `assigned-replicas.md`.

## Problem

Four fifths of the added searches hit five indexes, which change without notice. A search costs about 1 ms, and a hop
between nodes tens of microseconds and a copy of the hits, so spreading one search is usually waste, while spreading one
index is essential.

## Design

- A small search runs wholly on its root: up to 8 M rows per core in the measurements below, and 300,000 now. Above that, large segments run on their own homes. In a
  wildcard search each index runs on its home, where its own searches keep it cached.
- An index's roots are the first `n` nodes of its ranking, cell after cell. Each root multiplies its own load by the `n`
  that the client used, and returns the `n` that this total calls for. The alternatives were to count at the coordinator,
  which puts it on the request path, and at the client, which sees about 20 searches a second among 1,500 nodes.
- A search for hits runs where it arrived if that node is a root. An aggregation goes to one root chosen by its shape,
  where its results are cached, unless it is so frequent that it would overload that root.
- View checks are paced to 2,500 requests a second per owner. When a node's turn would take over 13 ms, they go through
  one relay per cell.

## Measurements

22 one-core searchers on one 32-core machine, one run each. With a root for every 2% of a node, searcher CPU was 39-54% at
7,500 searches/s and 91-98% at 15,000, and new nodes did 86% of it.

| 7,500 searches/s, time scale 0.2, 4 M preloaded lines | Surge p99 | p50 | Peer bytes per search | CPU per search |
|---|--:|--:|--:|--:|
| One ring (one cell of 22) | 24.6 ms | 4.1 ms | 26,400 | 0.93 ms |
| Cells of 8 | 25.8 ms | 5.2 ms | 13,100 | 0.99 ms |

At this size cells gain no latency. They halve the fill traffic, since a hot index has fewer roots, and balance less evenly
(26-42% CPU against 29-36%). Their purpose, bounded fan-out at 1,500 nodes, was not measured here.

Lowering the check rate from 4,000 to 2,500 cut check requests per search from 0.95 to 0.73 and raised the mean wait for a
view from 1.7 to 3.2 ms. The indexer CPU that the surge adds went from 25% to 15% of a core, but those runs also differ in
length and in indexer code.

## Wrong guesses

- **Replicas are not free.** On loopback, making every node a root was best. On separate machines each root pulled every
  new and merged segment of a write-heavy index, about 12 MB/s, and fills reached 116 GB in one run. The share per root now
  grows with the root's fill cost.
- That first correction failed: the fill cost was averaged over 2 s and forgotten between merges, and clients kept the
  maximum of noisy estimates. It is now averaged over 30 s as well, and clients average too.
- Giving a repeated search one root per 16 roots would have left a panel that refreshes every 10 s with no cache hit at
  1,500 nodes.
