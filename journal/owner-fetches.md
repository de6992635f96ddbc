# Rows from the owner

## Problem

At `tenth`, scale-in from 150 to 20 searchers ended in a window with a p99 of 3.5 to 8 s, and the first window from empty caches had 2.9 s. The remaining searchers took in 20 to 65 MB/s
each, which is all that one core can. A source is rebuilt from every column of its row group, so one hit loads about 2 MB, and the 100 hits of a rare filter load most of an hour.
Searches alone read about 35 of a row's 70 bytes.

## Options

| Option | Verdict |
|---|---|
| Owners serve every fetch | Not built. The plateau has 1,400 fetches a second, each of which reads megabytes from the owner's disk cache. The surge may cost an indexer a quarter of a core. |
| A parent in the fill tree serves it (`delegation.md`) | Removed. Most units have one replica and so no parent, and a parent that lacks the group loads it. |
| The owner serves a fetch that misses, and repeated misses load the group | Chosen. |
| Slots load every announced merge output whole | Removed. Busy slots load it anyway, and the others need not. |

The owner reads only its own caches, at 100 MB/s per core, and declines the rest. The searcher then loads the chunks as before, so the budget cannot make a fetch slower by more than a round trip.
A segment's 16th fetch from the owner loads what that fetch lacked, at the pace of moved replicas. Delegation of searches went too: standbys and new replicas load before they serve.

## Result

The first run on separate machines also had the replica policy of `fill-bytes.md`, so the two have no separate latency figures. Loads then began at the 8th fetch.

| `tenth`, one run each | Before (98643cc) | d1c481d, one indexer with 45% steal | 434412c, with a slow log prefix |
|---|--:|--:|--:|
| First window from empty caches, p99 | 2,887 ms | 1,396 ms | 548 ms |
| Worst window, at the end of scale-in | 3,815 ms | 511 ms | 501 ms |
| Surge p99 | 107 ms | 166 ms | 60 ms |
| Store reads per byte | 2.12 | 1.68 | 1.67 |
| Indexer CPU added by the surge, of a core | 6% | 4% | 10% |

Owners answered 120 to 180 such requests a second in every phase, an eighth of the plateau's fetches. On a fixed tier of 20 searchers at 750 searches/s, the p99 before the fault was 55 ms, against 140 ms.
`cache-eviction.md` explains the remaining 500 ms.
