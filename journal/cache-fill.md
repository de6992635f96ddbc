# Filling cold caches

## Problem

The store takes 50-300 ms, so a p99 of 250 ms allows under 1% of last-hour searches to touch it. Yet 86% of the
searchers are new in a surge, and every merge replaces bytes that they have just cached.

## Design

A miss goes to disk, then to the node's parent in a tree, and only at the top to the key's previous home, the shard's
owner and the store. The tree is the rendezvous ranking itself, so it needs no state. Each load carries its node's level
and waits only for loads of a lower level; without that, two nodes with different memberships could each wait for the
other. Reads of recent and of older segments travel in separate batches, or a last-hour search would join a load that is
stuck behind a multi-day search's store read.

The previous home and the two other policies below have since been removed (`read-path.md`). d45b8ef has all three.

## Comparison

`dunlin-bench surge --profile local --search-rate 1000 --time-scale 0.2 --preload-lines 4000000`: 7,500 searches/s on 22
one-core searchers, an otherwise idle 32-core machine, commit ebc2dfe. One run each, so small differences mean nothing.
Per-search figures are from the plateau.

| Fill policy | Surge p99 | Id look-ups p99 | Store bytes per search | Last-hour store reads per search | Reads per byte |
|---|--:|--:|--:|--:|--:|
| Tree, with the owner's cache (default) | 25 ms | 126 ms | 184 | 0.002 | 2.15 |
| Tree, prefetch of committed segments, no owner's cache | 79 ms | 273 ms | 1,730 | 0.032 | 2.00 |
| Every searcher reads the store | 260 ms | 299 ms | 6,733 | 0.048 | 5.64 |

The prefetch starts when a search first sees a committed segment; a push at commit time was not built. Direct reads were
harmless once warm, and cost 300-480 ms at p99 during the ramp and when the hot services changed.

## What went wrong

- **Dead segments evicted live ones.** Owners kept merge inputs for 35 s in an LRU cache, and searchers kept them until
  eviction. Owners now demote them after 2 s, and searchers drop them 5 s after a delta removes them. The benchmark also
  gave half of an owner's budget to a memory tier that serves no searcher. With the two owner changes together, last-hour
  store reads per search fell from 0.0039 to 0.0008 (2,000 searches/s, time scale 0.25). The searcher change was not
  measured alone.
- **Sending every small store read twice** gave 2.1-2.6 reads per byte. Duplicates now have an allowance of 96, refilled
  at one a second. Short runs stay near 2.1; the full-length run had 1.48.
- **Short runs hid the cost of merges.** At full length (1,200 searches/s, 30 M preloaded lines, commit b6730d1) the surge
  p99 was 1,227 ms with a p50 of 8 ms. Only 0.0009 store reads per search were of the last hour. The slow searches were
  mostly of the hottest index, and spent their time waiting for peers and owners, in bursts. The likely cause is that a
  merge renames a large segment, so that every root loads it again through the owner's byte budget. This is not yet
  confirmed. Two options are untried: keying chunks of copied row groups so that they survive a merge, and loading a merge's
  output before views switch to it.

## The store's limit on requests

Once owners declined what they had no capacity for, the cold start of `tenth` (9b7ab110) lasted 170 s. Searchers made 6,700 store reads a second, of 60 to 100 KB, against a limit of 4,400.
A large segment was read column by column and filter partition by partition, about 50 requests in all. Warming needs about six, but it pauses while the store is saturated.
**Wrong guess:** that a small run had shown the cold start to be solved. It had the same limit for a sixteenth of the data.

| Option | Verdict |
|---|---|
| Read whole segments | Not built. The stores' links need a minute for the hour, and the caches cannot hold it. |
| Let a home's first miss load all small chunks, from any source | Not built. In a warm tier it would triple what a search of a new segment waits for, and what its owner sends. |
| Add the adjacent small chunks to a read that goes to the store anyway | Chosen. It adds no request, and up to 20 ms to 175. Searchers other than the home add only filter partitions. |

Other searches wait for such a read instead of repeating it. A node has at most 96 MiB per core of added chunks in progress, and adds none that its cache would not keep for 10 s.

`tests/scale/run_surge_namespaces.py` with 1,400 indexes, 45 M rows, four cold searchers and 70 reads a second per prefix, one run each on a busy machine. The second column also has the owners' preference for small reads.
A run with that alone, at twice the search rate, made 6,944 requests with 343 retries. So **the change has no exact figure of its own.**

| | Before | Adjacent chunks | And bypassing a late owner | Or a longer window for owners |
|---|--:|--:|--:|--:|
| Store requests in the first 15 s; retries | 8,153; 478 | 4,479; 60 | 5,469; 163 | 4,497; 0 |
| Failed searches | 41 | 3 | 2 | 3 |
| Roots' wait for loads in the first 30 s; of that for owners, s | not recorded | 321; 209 | 373; 216 | 247; 176 |

Searches of one small index still waited 3 to 4 s for an owner while the store was nearly idle. The likely cause is the queue of large responses on its connection. Neither remedy was kept:

- For 500 ms after an owner had been 100 ms late, segments of 1 MiB or more came from the store. The wait for owners did not fall.
- A batch for an owner stayed in its round's window of 4 MB for up to 500 ms instead of 50. The gain may be noise, and a stalled owner would hold up a round's other batches.

The plateau's fills on 1,400 indexes fell from 2,039 bytes per line at 5e830a66 to 1,135 in the second column's run, with the work on replicas and wide searches. The target is 700.
