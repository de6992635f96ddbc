# Decisions of 0.1.0 that were recorded late

Fourteen of the last commits of 0.1.0 made a design decision and wrote no entry. This one is reconstructed from their messages and code. **No measurement of any one of them alone
survives**, so each is a reasoned change and not a proven gain. The figures below are those that the commit gave for its problem.

| Commit | Problem | Decision | Cost or risk |
|---|---|---|---|
| d45b8ef | Searches waited for bytes that a peer had. | Six changes at once; see `delegation.md`. | Nobody could tell which helped, and most were replaced (`assigned-replicas.md`). |
| 578ea38 | A takeover decoded the whole manifest, so it grew with the history. | Serve before the pages of old segments are loaded. | One more state of a shard, in which old views, look-ups by id and deletes wait. `metadata-scale.md` had put the saving at 20 ms per shard for 30 days. |
| 12be6e8 | Comparing each id with 30 days of ids fits neither in memory nor in a failover. | A window of recent ids. | It could leave two rows for one overwritten id. `id-lookup.md` has the correction. |
| eff0352 | A failover took several store rounds after the verdict, and a saturated link made the log and hedges send more. | Successors prefetch while the owner is suspected. Batches travel compressed, and large hedges have a byte budget. | A false suspicion costs reads. Seven changes shared the commit. |
| 4ccb12d | With 60 indexers, round-robin growth gave the busiest twice the mean write rate. | Place and route busy indexes by the indexers' load. | Placement reads a load figure that may be stale, which affects only balance. |
| a7bcbd7 | Shard 0 got a call for nearly every search of a small index, and a bulk for 50 indexes called 30 of 60 indexers. | Resolve names through a searcher's cache, and place the indexes of one bulk on few indexers. | A peer's entry may be outdated, so it must never decide an outcome (`stale-catalog-entries.md`). |
| 2d8499c | After a restart of every indexer, the first to arrive got all shards and fenced the others. | Wait until arrivals pause. Coordinators that reach only each other remove nobody. | A cold start is longer by that wait. |
| f27d648 | Ranked searches, numeric sorts and merges of terms were slower than OpenSearch's. | The statistics pass yields the best possible score, and a numeric sort estimates its bound. | More special cases in hit collection. |
| f6a6537 | Idle indexes missed their memory target, and a bulk for many indexes missed the CPU cache on each. | Smaller per-index structures, loops that overlap cache misses, and threads that end when idle. | The loops look redundant unless their comments are read. |
| 045d536 | Receiving and discarding one tenant's 40 MB queries occupied the I/O thread. | Search bodies have a 16 MiB limit, and refusals of large bodies are paced. | Larger queries are refused. |
| d6ee69c | `_mapping` and `_field_caps` of one index called the catalog. | Use the cached mapping, since the search for stored fields checks its version. | None known. |
| 40d8fd1 | `CLOCK_MONOTONIC` stops while a machine is suspended, so a deposed owner could serve a view on waking. | Leases count suspended time. | It does not cover a hypervisor that stops every clock (`get-latency.md`). |
| d4295cf | Directory buckets list in no order, and without `s3:ListBucket` a missing key is a 403. Neither can fence a writer. | Refuse such buckets, and retry the errors that the AWS SDKs retry. | It follows S3's documentation, and was not run against S3. |
| c670660 | `dunlin tail` skipped a line that arrived over 30 s after its timestamp. | Count lines per time bucket, and read the buckets whose count changed. | One more search per poll. |

caf8feb also deserves a note. It reports the fault test's searches of overloaded indexes apart, since they take seconds with or without a fault. That takes them out of the failover target.
