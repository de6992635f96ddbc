# The soak

## Problem

A soak of 0.4.0 still grew by 5 MB a minute per node after 22 minutes. Its live data grew too, so it could not tell a leak from more segments or a filling cache.

## Method

`tests/scale/measure_soak.py` keeps the live data constant. Every 5 minutes a small surge, with checked answers, writes 1,400 new indexes, which expire in the next round and are then deleted.
Fifty other indexes last, with a pipeline, client ids, a retention of 3 minutes and ES|QL. Memory caches have 48 MB and disk caches 128 MB. Rounds have the same phases, so their means compare.

## c5652622, one run on three busy cores

| Mean resident MB at minute | 5 | 15 | 31 | 42 | 52 | 62 | MB a minute in the second half |
|---|--:|--:|--:|--:|--:|--:|--:|
| Coordinator | 25 | 27 | 27 | 26 | 24 | 24 | -0.13 |
| Indexers | 185, 199 | 230, 216 | 217, 227 | 212, 224 | 240, 210 | 215, 211 | 0.02, -0.64 |
| Searchers | 193, 202 | 316, 324 | 400, 326 | 414, 301 | 434, 320 | 439, 323 | **1.28**, 0.85 |

No answer was wrong. One request failed: the script's first query, which did not wait for its first bulk. The searchers stayed below their target of 572 MB, but one missed the script's limit of 1 MB a minute.

## The searchers' growth

Its cause was not found. Under `heaptrack` and the system allocator, a searcher's live heap was 156 to 179 MB at five points between minutes 5 and 10 of two runs, while it had 250 to 290 MB resident.
What grew were views, key filters and the working set, which all have limits. The trace ended there, so it cannot exclude a leak of 1 MB a minute. Fragmentation is the other candidate.

A wrong guess was that the index sets of deleted indexes keep their key filters. They are dropped after 10 minutes. A gauge of live heap bytes would separate the two candidates.

The soak has no index that keeps its lines for an hour, so it does not cover their merges and bundle rewrites.
