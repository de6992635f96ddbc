# Combined segments

## The problem

Errors by service over 4,000 written indexes cost a searcher 148 ms, against a target of 50 for all nodes. It visited about 8,800 segments at 17 µs each.
The profile was flat: cache misses in each segment's reader, chunks and columns. Scanning their rows takes about 2 ms.

## The design

A leaf copies some columns of up to 1,024 small segments, of any indexes, into one in-memory row group, with each row's index as one more column.
The ordinary executor searches that group, so every query and aggregation that does not depend on a row's identity works, ES|QL included.

| Question | Rule |
|---|---|
| Which segments? | Those with at most 16,384 rows and 2 MiB, and no deleted row. |
| Which columns? | The up to 64 paths that the tenant has searched this way in the last 10 minutes. All, if the search has a field pattern. |
| When? | In the background, once a segment's own searches have cost about as much as combining it: 2 searches, and one more per 1,024 rows. |
| How does it stay correct? | A member that the search has no task for counts as deleted. That one rule covers merges, expiry, deletes, takeovers, points in time, other tenants and other plans. |
| Hits? | They come from the members, as with [runs](runs.md), and only from those that can still have one. |
| When is it dropped? | After 10 minutes, when 32 searches have used under half of its rows, or when it is small enough to join others. |
| Memory? | A twelfth of the memory cache. Only the tenant with the most bytes loses one. |

Small members get the memory first: one of 4,096 rows or more is combined only while under 30% of it is used, and one of 256 or more under 75%.

| Option | Why not |
|---|---|
| Every column, by an ordinary merge | By estimate a member of 1,000 rows repays that after 50 searches, and its searched columns after 3. It remains for field patterns. |
| Combining on the root, as with key filters | It would spare the tasks and the leaf requests, but one node would load and hold every small segment. |
| Cached results by segment | A moving range cuts small segments, which span up to an hour, and half of the searches have a new value. A fifth of the segments had a result. |
| A second, simpler executor for small segments | Every conversion, clause and aggregation would exist twice. |

## Measurements

`dunlin-bench scale wide --sizes 4000 --searcher-cores 1`, release builds, 8.3 M rows and 20,000 lines/s. All processes had 3 cores of a machine with a load average of 48 to 115,
on which equal builds differ by a factor of 1.6. Each row is one run, in order. The oracle accepted every checked answer.

| Build | Errors by service: all nodes, searcher (ms) | Searches a second | Trace: all nodes, searcher (ms) |
|---|--:|--:|--:|
| Before | 210, 148 | 4.2 | 43.5, 20.4 |
| Combined segments | 79.0, 50.6 | 14.2 | 48.5, 17.9 |
| The same, under a profiler that copies stacks | 128, 78.9 | 6.8 | 51.4, 19.6 |
| And a key condition per plan | 146, 83.4 | 5.0 | 38.0, 18.9 |
| And small members first | 158, 93.2 | 5.7 | 48.4, 22.4 |
| Before | 229, 149 | 4.6 | 45.2, 19.5 |
| All changes | 117, 74.8 | 8.9 | 53.3, 25.3 |
| All changes | 108, 69.3 | 9.8 | 47.4, 19.8 |

Combining takes 37 to 66% off the searcher's part. **Both targets are still missed**, and these runs show no gain of the two later changes by themselves.
A run sends one search at a time, so a slow machine lowers the rate, and each search then bears more of the costs that accrue per second.
The cost of ingest alone, which is subtracted, rose by 0.08 to 0.19 cores during a run. That is 6 to 41 ms per search.

One run with 40,000 indexes overloaded the 3 cores, and 10 bulks timed out. A trace cost 506 ms, 110 of them on the searcher, at 1.5 a second.
Errors by service cost 2,981 and 1,235 ms at 0.26 a second, probably too few searches for most segments to be combined. The earlier build was not run at that size.

## What failed

- **The first version filled its memory with large members.** At about 35 bytes per row, 157 MB held 4.5 M rows. New small segments then found no room, and 3,000 were searched one by one after 8 s.
  With small members first, 100 to 700 are due, and about 1,000 more are too large or too new.
- **A round waited for the chunks that its members lacked**, which load at a limited rate, and no other round could start. They now load apart.

## What remains

- A search still makes a task for each of about 10,000 segments, and a root sends those to its leaves. The cost follows the segments, and not yet the answer.
- A path that is new to the tenant is in no combined segment. Its first searches cost as before, and all are built again.
- A trace's profile is flat. About 27% is the 900 segments with a stored filter, 15% the key filters of new segments, 10% their loads, and 9% the API's passes over all indexes.
