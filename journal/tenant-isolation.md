# One tenant's flood, and the others' latency

## Problem

The searcher's scheduler divides cores equally between API keys, and its unit tests showed a bystander waiting at most 6 ms. Nobody had tried it
with real requests. `tests/operations/measure_isolation.py` puts two tenants on one single-core searcher and one two-core indexer. One sends 100
ordinary searches and 20 small bulks a second, open loop. The other sends one kind of load as fast as it can, and ignores refusals.

The guess was that the plain flood would be the hard case. It was the only one that the scheduler already handled. Fairness between steps is
worthless when one step takes seconds, or happens outside the scheduler.

## Results

The measured tenant's p99 in ms, for each run of 10 or 15 s, release builds, alternating. ∞ is over 1% of failures. The machine's load average was
50 to 240 on 32 cores, and the cores were not reserved: the first row shows that noise. In the third run after the change, noise dominated the
rows down to the large queries. The fourth was the quietest.

| The other tenant | Before | After | Cause |
|---|---|---|---|
| Idle | 566, 63 | 80, 59, 832, 15 | |
| 256 connections of ordinary searches | 278, 35 | 431, 45, 1,529, 35 | None: this path only gained the delayed refusal. |
| `_msearch` of 1,000 searches | ∞, 71 | 168, 19, 592, 163 | 2 |
| Pages of 10,000 hits | 167, 121 | 95, 75, 152, 25 | 1 |
| 60,000 buckets | 3,193, 361 | 196, 259, 2,354, 513 | 1 |
| `terms` over a million values | 2,442, 4,563 | 40, 14, 35, 16 | 1 |
| 500 regular expressions | 64,876, 3,652 | 28, 17, 39, 12 | 1 |
| Queries of 40 MB | ∞, 1,965 | 268, 246, 787, 385 | 3, and no limit on a query's text |
| gzip bodies that expand past 100 MiB | ∞, ∞ | 35, 91, 24, 10 | 3 |
| Bulks of 20,000 lines: p99 of acknowledgement | 2,096, 867 | 448, 433, 401, 365 | 4 |

The changes were measured together. Causes and rows were matched by reading the code.

## 1. Long steps

Compiling patterns, the first segment of a search (whose cost is still a guess), merging and finalizing all ran on the I/O thread.

| Option | Verdict |
|---|---|
| Move each such step to the pool | Five places with shared state, and the pool is first in, first out, so an ordinary scan would still wait behind them. |
| Make every step preemptible | Not possible inside the regex compiler. |
| Migrate a running search once it proves heavy | It may already be queued for an ordinary slot, and would then hold that slot while it waits for a background thread. |
| Detect heavy searches by elapsed time | On a busy machine a descheduled thread looks heavy, and would demote an innocent tenant. |
| Chosen: poll the whole search on the background pool, and decide by the request or the result's size | The kernel preempts it. Ordinary searches keep their path. |

Only the number of distinct terms cannot be read from a request. Such a search is restarted as a heavy one, and its tenant's next `terms` searches
start there, since otherwise each would again take one long step. When terms were later stored packed, 100,000 of them fell below the size that
demotes, and a test caught it; the requested number of buckets now counts too. That change came after the table, and alone
brought the row of 60,000 buckets to 17, 16 and 10 ms. The same run gave 15 ms for a million terms, 102 ms for the large queries, and 430 ms for
the idle row, which came first, with cold caches and a second cluster starting on the machine.

## 2. `_msearch`

It wrote each response between two polls of its stream of searches. While a large one was on the pool, the other 15 searches were not polled, and
one that had been granted the only core kept it. Refused and cached searches also ran without ever yielding. Each item now writes its own
response and yields once, and a refusal is delayed by 50 ms.

## 3. Large bodies

Parsing and decompressing shared the foreground pool with ordinary scans. On a searcher they now use the background pool, a key may have two
decompressions in progress, and a body that expands to under 256 KiB never queues.

## 4. Writes

Tenants share each indexer's log. With a few MB unconfirmed, it stops overlapping its uploads, long before backpressure starts.

| The other tenant's rate limit, MiB/s | 8 | 12 | 16 | 32 | 256 |
|---|---|---|---|---|---|
| Acknowledgement p50 and p99, ms, one run each (idle: 160 and 280) | 185, 336 | 195, 397 | 207, 387 | 329, 644 | 436, 1,212 |

A low limit for every key would throttle a company that has the cluster to itself. A limit on bytes in progress would refuse a key's writes
whenever one shard fails over. So a second rate, 12 MiB/s per node, applies only while another key writes too. That is three quarters of
the design load of an indexer. It missed the 400 ms target in three runs of four, by up to 12%; 8 MiB/s would meet it, but refuse more legitimate traffic.

## 5. Work outside the scheduler

Reading the response path showed work that a request can multiply, while the choice of its thread looked only at the size of the result. Each became a row of
`tests/operations/measure_limits.py`. The figures are the other tenant's search p99 in ms, from one run of 20 s each. 0.2.0 ran on a machine with a load average
of 100, where noise alone reaches about 1,000. The last column is from idle 8-core machines.

| One tenant sends | 0.2.0 | Fix | After |
|---|---|---|---|
| 1,000 hits with 4,000 `_source` patterns | 60 requests failed | The cost of a response counts patterns, | 13 |
| A highlight query of 500 patterns | 4,140 | highlight queries | 12 |
| A large `meta` in 3,000 buckets | 49 requests failed | and the request's size per bucket. | 12 |
| 900,000 JSON values to start a scroll | 517 | Scrolls, `_mget` and `_field_caps` parse on the pool. | 10 |
| An `_mget` of 6,000 ids with 7,000 patterns in its URL | Not run: each id copied them, 2 GB by estimate | The URL is parsed once. | 33 |
| 12,500 idle connections | 211 requests failed | `connection-limit.md` | 10 |
| `_field_caps` on 300,000 fields, on 8 connections | 4,758 | Large listings are heavy searches. | 356 |

Four more changes were each measured alone, on the busy machine:

| Change | Load | Before | After |
|---|---|---|---|
| An extra pool slot and thread for a tenant that has none, once the running jobs have lasted 20 ms | A scan of 20 ms beside wildcard searches: its median and maximum | 176, 3,531 | 15, 28 |
| A rate for large bodies that are parsed on the I/O thread | 128 connections with 4 MB bodies for `DELETE /_pit` | 21,927 | 2,341 |
| A rate for receiving large bodies, applied from their headers | The same | 2,341 | 706 |
| The runtime polls its sockets every 8 tasks instead of 61 | A search that loads 1 GB; the `_field_caps` flood | 91; 376 | 55; 64 |

The last was found in the slow log: searches had queued for 500 to 900 ms with no CPU time. The holder of the slot had yielded, and a yielded task waits until
the run queue is empty or the sockets are polled. The kernel's share of a saturated searcher's profile was 2.7% before it, and 2.6 and 3.1% after.
Decoding a root's large response on the pool was not measured alone. It had been a third of the I/O thread's profile in the `_field_caps` flood.

## Not done

- A search that loads 1 GB still receives and copies it on the I/O thread. On idle machines the other tenant had a p99 of 76 and 370 ms in two runs.
- Two tenants with long jobs on one core leave no extra slot for a third.
- A leaf encodes a large partial result on its I/O thread. The measurement has one searcher, so it does not cover that.
- Heavy searches take up to 256 MiB each, and only their ordering bounds how many do at once. The searcher peaked at 907 MB.
- A flood through many nodes multiplies the write rate that one indexer receives.
