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
