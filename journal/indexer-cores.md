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

## Eight cores at c5652622

One run each, on a machine with a load average of 50 to 110. The nodes had a raised priority, but their background threads did not.

| Indexer | Store | Lines/s | Cores used |
|---|---|--:|--:|
| 1 core | `cloud` | 152,000 | 1.00 |
| 8 cores | `cloud` | 318,000 | 2.23 |
| 8 cores | No latency | 389,000; 334,000 | 2.66; 2.23 |

The ratio is 2.1, against a target of 4. Nothing was changed, since there are two limits:

- **The log, derived.** Above `max_overlapping_bytes` one upload runs at a time. It holds about half of the 32 MiB that may be unconfirmed, and takes 175 ms plus its bytes at 100 MB/s. That gives about 42 MB/s, close to
  the measured rate. A larger budget would raise acknowledgements above a second, so four times one core needs a slot that is uploaded in parallel parts, which is a new log format.
- **Commits.** The guess that the log is the only limit was wrong. Without latency, uncommitted writes stayed at their limit of 2.1 GB, and eight shards made 23 commits in 19 s. The busy machine may explain that.

## Resident memory in the full-hour benchmark

At `local` an indexer had 3.5 to 3.7 GB, against a target of 2 GB. At `tenth`, the counters of six indexers explained 1.0 to 1.3 GB of 2.3 to 2.9 GB, and 0.7 to 0.9 GB of that were id hashes.
The preload puts a whole hour's ids inside their window, and the indexers start on many cores before they are pinned to two.

One indexer took 33,000 lines/s of the same data for 150 to 200 s, with about 4 M ids. Each row is one run on three busy cores, and its counters explained about 300 MB.

| Started on | Pool threads | Resident MB at the end |
|---|--:|--:|
| 2 cores | Up to 8 | 762 |
| 16 cores | 64 | 1,384; 1,374 |
| 16 cores, with pools that follow the affinity | 12 | 1,093, and still rising |

So most of the rest is what the allocator keeps for each thread. The pools and `get_core_count` now follow a lowered affinity or quota within a second. The runtime's workers, the buffers and the memory budget keep their initial size.
A real 2-core indexer adds up to 384 MB of id hashes to the first row. The full-hour benchmark has not run with this change, and still cannot measure the target.
