# Terms and distinct counts on fields with many values

## Problem

A `terms` aggregation built its children for every key. The top 5 of a million users with percentiles per minute got 400 at the 256 MiB limit, and distinct counts and percentiles per group cost 100 ns per row or more.
Over about 2.5 M distinct terms were refused even without children.

## Changes

| Cause | Change | Cost |
|---|---|---|
| Children of keys that are never returned | A pass with over 512 KiB and over four times `size` keys fails. One pass then counts the keys, and another collects the children of the selected ones. It discards other rows by code or hash before it sorts any. | The failed attempt, a second evaluation of the filter, and a round trip. A search that times out before its last pass has no buckets. |
| Counts that exceed the limit | The selection runs in 4, 16 or 64 hash partitions of the keys. The first keys of all partitions include the result's in any order, so counts stay exact. | Each partition reads every row. `multi_terms` and `min_doc_count: 0` are not partitioned, and a tenant's memory share can still refuse a search first. |
| A `Value`, a bucket and a sort per integer key | A hash map of integers, which becomes an array at one key per 32 slots | Up to 64 MiB for the array |
| Whole messages sorted per row group, and merged as runs | A hash table over one buffer. Only the selected terms are sorted. | The root hashes a leaf's terms again. |
| Distinct counts hashed each code per bucket, and sorted every batch | Hashes are kept per code and row group, integers are hashed in bulk, and a hash set is sorted once per segment. | None found. Hashes and estimates are unchanged. |

Not built:

- **Rounds with thresholds.** They reduce what leaves send, but each leaf still holds all its keys, and they prune nothing if counts are flat. Partitions bound both. [They were built later](term-pruning.md), for the size of responses.
- **Two passes always.** A panel by level or status would evaluate its filter twice for no gain.

## Measurements

`dunlin-bench scale last-hour --sizes 4000000 --measurements drill-down --searcher-cores 2`, on three cores of a busy Xeon virtual machine, in CPU ns per row in range.
The oracle accepted every answer. The changes were measured together, but counts by message use only the fourth, and percentiles do not use the last two.

| Kind of step | Before | After |
|---|--:|--:|
| Counts by a field | 14.1 | 6.64 |
| Counts by message | 17.9 | 6.92 |
| Distinct counts | 99.9 | 8.87 |
| Percentiles | 121 | 10.2 |
| All 240 steps | 34.7 | 6.01 |
| Refused steps | 1 | 0 |

The targets, 2 ns on average and 8 for each kind, are missed at this size. In a profile of the whole run, ingest included, the largest functions that these steps use
rebuild messages from templates (`TextEntries::append_to`) and sort. Counting messages by template and variable ids was not tried.

A second pair of runs gave 15.5 and 5.81, 17.3 and 6.87, 107 and 8.92, 136 and 9.85, and for all steps 38.0 and 5.76. There was no third.

The top 4 of 4 M distinct strings of 60 bytes were exact, and took 12 s on `dunlin dev` with three shared cores (one run).

## Beside the peers

`compare --drill-down --line-count 1000000 --steps-per-round 16 --rounds 1 --seconds 0.5` at 90997089, with 2 server cores. All answers agreed. The ratios flatter Dunlin: OpenSearch had a 1 GB heap and
warmed up for 6 CPU-seconds per kind instead of 90, and at a tenth of the default size the peers' fixed costs weigh more.

| Times the best peer (target 2) | No mapping | Mapping |
|---|--:|--:|
| Add a value | 10.3 | 7.15 |
| Exclude a value | 12.1 | 6.18 |
| Zoom | 12.5 | 10.2 |
| A word in any field | 2.76 | 1.71 |
| A rare word | 1.60 | 2.61 |
| A trace id | 5.98 | 5.75 |
| A numeric id | 0.64 | 0.76 |
| Counts by a field | 3.79 | 4.02 |
| Counts by message | 1.28 | 1.47 |
| Distinct counts | 2.40 | 2.29 |
| Percentiles | 3.08 | 2.82 |
| Geometric mean (target 4) | 3.50 | 3.18 |
