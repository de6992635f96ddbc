# An indexer's memory on more than two cores

An indexer of 8 cores used 2.7 of them while its memory budget, sized for two, refused thousands of bulks ([baseline](scale-baseline.md)).
The default budget and the limits on uncommitted and fresh bytes now grow in proportion from 2 to 8 cores. The cost is memory, and up to four times as much log to replay in a takeover (not measured).

`dunlin-bench scale indexer-cores --core-counts 5 --seconds 10`, on 7 cores of a busy machine, **one run each**:

| | Before | After |
|---|--:|--:|
| Lines/s | 321,000 | 358,000 |
| Cores used | 2.97 | 2.29 |
| Bulks refused | 1,476 | 74 |

The guess that the budget alone limits the rate was wrong: most refusals ended, and over half of the cores stayed idle. The next limit was not found.
The untested candidates are the log's `max_overlapping_bytes` (24 MiB) and `max_unconfirmed_bytes` (32 MiB), the budget for request bodies, and each shard's serial commits.
