# Measurements of version 0.1.0

These stood in docs/performance.md until they were measured again, or dropped. All come from a busy 32-core machine. **Bold** missed its target.
The billion lines, the histories of 3 and 120 days, and the gets and updates have not been repeated.

### 30 days with every cache empty

`dunlin-bench scale history --samples 8`: a filter, an exact total, a histogram and 100 hits over 100 M lines. The machine's load was four to five times its cores. No request was throttled.

| Searchers of 4 cores | Median | Slowest (target 2 s) | Read, median | Repeated at once, median |
|---|--:|--:|--:|--:|
| 1 | 2.8 s | **5.4 s** | 487 MB | 0.15 s |
| 4 | 1.8 s | **3.1 s** | 655 MB | 1.1 s |

### Searches of ten times the size

`dunlin-bench scale search-growth`, on 1 M lines, in CPU milliseconds per search. It is one run, and another differed by up to three times.

| Dimension | Steps, each tenfold | CPU at each step |
|---|---|---|
| Histogram buckets | 60 to 60,000 | 0.5, 1.2, 5.5, 50 |
| The same with percentiles | 60 to 60,000 | 3.2, 6.4, 39, 165 |
| Buckets under each of 60 terms | 10 to 1,000 | 1.4, 5.0, 31 |
| Distinct terms, for the top 10 | 100 to 1,000,000 | 0.3, 0.4, **18**, 89, 193 |
| The same with an average | 100 to 100,000 | 6.5, 6.8, 38, 190 |
| Hits | 10 to 10,000 | 0.7, 1.4, 2.2, 10 |
| Distinct fields, for 100 hits | 20 to 20,000 | 1.3, 1.8, 2.5, 6.6 |
| The same, for a word in any field | 20 to 20,000 | 4.3, 14, 110, **1,570** |
| Fields in every line, for 100 hits (10 M values in all) | 20 to 2,000 | 1.0, 2.3, **27** |
| Late lines, for 100 hits | 0, 2, 20 and 100% | 1.1, 1.0, 0.7, 0.6 |

**Bold** grew more than tenfold. Up to about 2,000 distinct terms in a row group, their counts are stored and no row is read.

## Size

These are single runs on one 32-core machine whose other load was two to seven times its cores. CPU time varied by 1.3 times between
runs, and latencies are pessimistic. [sizing.md](../docs/sizing.md) derives nodes and cost from them.

### 40,000 indexes

`dunlin-bench scale ingest --line-rate 60000 --seconds 90 --indexer-cores 32`, with merges, in alternating rounds:

| One indexer | Lines per CPU-second | Ratio to one index (target 0.5) | Peak resident memory |
|---|--:|--:|--:|
| One index | 160,000 to 198,000 | | 610 MB |
| 40,000, and 50 per shipper (`--shipper-count 800`) | 129,000 to 137,000 | 0.65, 0.72, 0.72 | 1,320 MB |
| 40,000, and about 550 in each bulk | 72,000 to 91,000 | **0.47, 0.43, 0.42, 0.45** | 1,800 MB |

| `dunlin-bench scale indexes`, on 2 indexers | Target | Measured |
|---|--:|--:|
| Creating 40,000 indexes beside 66,000 lines/s | 60 s | 5.9 s |
| Idle: resident memory per index, after creation and after a restart | 2,048 B | **4,257 B**, **3,078 B** |
| Idle: live heap per index, from the `metadata` example | 2,048 B | 2,029 B |
| Idle: PUTs per second with 100 indexes, with 40,000, and after a restart | No growth | 1.1, 1.1, **2.7** |
| Idle: other store requests per second, likewise | No growth | 10.1, 9.9, 10.7 |
| Search of 100, 1,000, 10,000 and 40,000 one-line indexes: first | | 28, 43, 361, 1,184 ms |
| The same, repeated | | 8, 8, 65, 266 ms |

### 900 TB of metadata

The `metadata` example runs 60 indexers and 480 shards on generated manifests, in simulated time. No segment has bytes.

| History | 3 days | 30 days, 900 TB | 120 days |
|---|--:|--:|--:|
| Segments | 273,067 | 2,640,670 | 10,532,680 |
| Heap per indexer | 4.6 MB | 26 MB | 101 MB |
| Bytes of a commit of 83 segments | 92 KB | 61 KB | 60 KB |
| Crash to service: slowest | 2.88 s | 2.57 s | 2.76 s |
| Its CPU, over all successors: highest | 0.17 s | 0.17 s | **1.04 s** |

A takeover decodes its shard's whole manifest, so its CPU does grow with history.

| A count, with 30 days of history | Views | CPU, first | CPU, repeated |
|---|--:|--:|--:|
| The 400th largest index, 30 days | 17 KB | 1.0 ms | 0.4 ms |
| The largest index, 1 day | 223 KB | 32 ms | 10 ms |
| The largest index, 30 days | 6.7 MB | 433 ms | 273 ms |
| All 40,000 indexes, 1 day | 6.3 MB | 840 ms | 760 ms |

### A billion lines

`dunlin-bench scale large-search` filters and aggregates 10⁹ lines on 8 one-core searchers with 512 MB caches. The lines hold only a
timestamp, a level and a number, and take 6 bytes each, so real lines would read more. The answers were exact. The first search took 11.8 s
and read 6.6 GB, with 1.4 to 2.8 s of CPU on every searcher. Repeats took 2.0 and 2.2 s without a result cache. The largest
searcher peaked at 753 MB, against 450 MB for a tenth of the lines.

### Ten times the size

| Merge output, from the `merge_memory` example | 44 MB | 178 MB | 714 MB |
|---|--:|--:|--:|
| Peak memory with inputs adjacent in time | 37 MB | 45 MB | 87 MB |
| With interleaved inputs | 73 MB | 118 MB | 146 MB |

The output's identifier filter is the part that still grows. `dunlin-bench scale growth` gives the indexer's CPU through HTTP:

| Dimension | Steps, each tenfold | CPU at each step |
|---|---|---|
| Lines per bulk | 10 to 100,000 | 25, 6.2, 5.8, 5.0, 4.9 µs per line |
| The same with new client ids | 10 to 100,000 | 23, 8.6, 6.8, 7.8, 7.8 µs per line |
| Line length | 200 B to 2 MB | 17, 20, 21, 22, 17 ns per byte |
| Fields per line | 20 to 20,000 | 19, 13, 14, 19 ns per byte |
| Distinct fields in an index | 20 to 200,000 | 8.0, 9.7, 11, 22, 40 µs per line |
| Documents, for a single get | 20,000 to 2,000,000 | 126, 253, 318 µs |
| For `_mget` | The same | 6.2, 12, 59 µs per item |
| For overwrites | The same | 13, 21, 53 µs per item |
| For updates | The same | 25, 32, 91 µs per item |

No indexer passed 811 MB in the first five rows. A bulk of 1,000 random updates reads nearly every chunk of a 2,000,000-document index:
64 at a time took 4.1 s each, and **timed out** in two runs of four.
