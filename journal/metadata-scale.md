# 900 TB of metadata, and 60 indexers

## Method

Nobody can load 900 TB for a test, but planning, commits and takeovers never read a segment. The `metadata` example starts production nodes in one
process, creates 40,000 indexes through the catalog, crashes the indexers, and writes segments without bytes into the 480 manifests. Counts over
whole days are answered from summaries, so they exercise views, placement and merging, and are checked exactly.

Real processes would have given wall time, but a generator needs the manifest's private types and the benchmark may use none. Simulated time also
separates waiting from CPU, which a busy machine does not.

## Results

| Days | Segments | Heap per indexer | Commit: bundles and pages, head | Crash to service | Its CPU, over all successors |
|--:|--:|--:|--:|--:|--:|
| 3 | 273,067 | 4.6 MB | 17.7 KB, 74 KB | 2.50 to 2.88 s | 0.03 to 0.17 s |
| 30 | 2,640,670 | 26 MB | 16.2 KB, 45 KB | 2.38 to 2.57 s | 0.08 to 0.17 s |
| 120 | 10,532,680 | 101 MB | 16.4 KB, 44 KB | 2.38 to 2.76 s | 0.66 to 1.04 s |

A takeover's CPU does grow with history, since it decodes every page. It is shared by 8 successors and overlaps the fencing and the 1 s lease, so at
30 days it adds at most about 20 ms per shard. Loading pages lazily would put a store read on the first search of old data and on retention, to save
that. It would start to matter near a year of this load. 578ea38 built it all the same, with no measurement of its own (`unrecorded-decisions.md`).

The head is larger than the rest of a small commit. It varies between empty and 128 KiB as its recent changes fill up.

## What the first run found

| Fault | Evidence | After |
|---|---|---|
| Planning was quadratic: a node's tasks were sorted after each partition was added | A count over 90,000 segments took 9.0 to 11.0 s of CPU | 0.43 to 0.65 s |
| Balancing stopped for good. A move had to narrow a gap by a tenth, which one shard cannot do for a gap of over 20. | 14 minutes after a restart of all indexers, one had 96 shards and others 2 | 8 or 9 each |

## What a run of 60 real indexers found

The surge's `curlew` profile on one machine, at 20,000 and 130,000 lines/s, had no failed or wrong answer. Its counters showed two things that
would have ended a run at 2 million lines/s.

- The store receives 1.1 KB per line, mostly repeats of the log, which is 2.2 GB/s. Four log prefixes put that on four blob services. A list of over
  12 stores now spreads log objects by their whole key. With 14, the writes to three sampled services differed by 4%.
- The busiest service sends client ids, so its 183,000 lines/s would all have gone to its one home shard, and passed the id limit. The benchmark now sets
  `number_of_shards` for such services, as an operator has to.

## A billion lines

The first attempt had 256 distinct durations, whose postings made 8.2 bytes per line. With 8 it is 6.0. The guess that the bucket would stay near 12 GB
was wrong: it reached 15 GB, since each line was uploaded about three times and garbage waits 5.5 minutes.

No change was needed for the search itself. The cold search read all 6 bytes of each line although it needs about half: the columns are so small that
neighbouring chunks are probably fetched with one request.

## Idle indexes

With the catalog counted, an idle index took 2,242 bytes of heap, not the 1,251 measured without it. Boxing a record's pending version and each view list,
and packing two B-trees after a load, made it 2,053, and exact capacities for short lists 2,029. Resident memory is higher, since the allocator keeps freed pages.

After both indexers restart, 40,000 idle indexes cause 2.7 PUTs/s instead of 1.1, both 25 s and 100 s later. With 200 indexes the rate stays at 1.1. The cause
was not found. Shard moves by the balancer are one candidate.
