# Deadlines, cancellation and tasks

## Problem

A search stopped only when its future was dropped, which is between segments. A heavy search is polled on the pool that also runs its segments, so on
one core its own segment kept its timer from firing. Its admission waited in the same queue.

## Design

- Each column read counts its rows, and every 65,536 rows the search reads a flag and the clock. Every clause and aggregation starts with a read, so this
  is one call site. The compiler checks after each pattern.
- A thread-local would have needed no parameter, but the request's limits also carry its memory reservation, which outlives one job.
- Tasks are kept on the search's root. The node that has the client's connection does not know the CPU time. Cancelling drops the root's future, and
  dropped calls cancel the leaves, so no other node needs a list.
- The slow log prints the parsed query. Sending the request's text to the root would add bytes to every search.

## Results

300 regular expressions on a million lines, on a development build and one shared core, one run each.

| | 0.1.0 | Checks between column reads | Also every 32 KiB of a pattern's dictionary scan |
|---|---|---|---|
| `timeout=1s` | No answer in 120 s | A 503 after 1.15 s, then 0.02 CPU-seconds | 1.02 s, then 0.02 |
| The client disconnects | Not measured | 0.24 CPU-seconds more | 0.01 |

Merging and finalizing aggregations other than `terms` on strings, and patterns on converted values or on few candidates had no check inside them; see `bugs/aggregation-ignores-timeout.md`.

The cost to an ordinary search, together with the memory budget and the new admission: two clusters of each version, alternating every 50 searches of
100 hits and a histogram, on development builds at a load average of 60. The new one averages 1.9% more, and two copies of one version differ by up to 6%.
No release build was timed.

| Round | Before, µs of CPU | After |
|---|---|---|
| 1 | 2,823, 2,714 | 2,879, 2,782 |
| 2 | 1,513, 1,517 | 1,486, 1,476 |
| 3 | 1,333, 1,355 | 1,339, 1,425 |
| 4 | 1,338, 1,393 | 1,428, 1,435 |

An earlier comparison showed 2 to 6% more in each of six rounds, but its new binary had been built with the tests' features.

## Every phase of a search

`tests/operations/measure_cancellation.py` ends each of ten searches of 2 M lines at nine points, by a timeout, `_cancel` and a disconnection in turn. Release
builds without LTO, two one-core searchers, a load average of 50 to 80. The figures are the most CPU ms used afterward, with a resolution of 10.

| Search | CPU ms |
|---|---|
| Wildcards, 40 patterns, 300 phrases, fuzzy terms, `cardinality` | 20 |
| 50,000 buckets with percentiles; 10,000 collapsed hits | 60; 80 |
| `terms` on 2 M values, two runs | 80, 100 |
| `multi_terms` on 2 M combinations, two runs | **120, 190** |
| 2,000 hits with 4,000 `_source` patterns: before, and with checks in the response writer | 2,220; 20 |

`multi_terms` misses the target of 100 ms. A third run, profiled, had at most 84 ms, and its top three functions free buckets, which no check can skip.

On an idle machine `multi_terms` reached 170 ms, and `terms` 440, in the merges of its sorted runs. Those now check every 16,384 terms. The most of 27 points was 230 ms
without checks and 290 with checks only while runs are added; with the final merge too, the most of 54 was 70. An interrupted merge keeps both of its runs or
fails, so no cached result can lack terms.

Response writers have no `RequestLimits`. The first fix passed a flag to the search's writer and checked it between hits. That left out `_mget`, `_field_caps`,
highlight compilation and one wide document. A pool job can now ask a thread-local whether its caller was dropped.

## What went wrong

- The first attempt to reproduce it searched before any merge, with cheaper patterns, and 0.1.0 answered in 1.4 s.
- The tasks request first had the method number of another request. Registration accepted both, and the other's empty list decoded as no tasks.
