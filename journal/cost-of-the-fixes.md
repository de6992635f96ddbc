# Cost of the correctness fixes

After the fixes, the slowest start of a new searcher takes 2.8 times as long, the preload takes 10% longer, and the store gets 3.5% more requests.
The medians of search latency up to 1 h, acknowledgement latency, time until searchable and plateau CPU stay inside their earlier ranges.

## Method

The commits are `fc6d7ea` (before) and `4e25e03` (after); `dunlin-bench` has the same source in both. Each ran three times, alternately and without a warm-up,
in a network namespace with only loopback. The machine was an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB, on a shared host.

```sh
cargo build --release --locked
target/release/dunlin-bench surge --profile local --time-scale 0.25
```

The phases have a quarter of their normal length, so these figures do not compare with those of a full run. Store rates cover the ramp, the plateau and the scale-in.

## Results

The last column compares the median after the fixes with the range before them. A percentage is the change of the median.

| Figure | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 | Median after |
|---|---|---|---|---|---|---|---|
| Exit status | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Answers checked | 27652 | 25508 | 27925 | 31886 | 26043 | 26451 | inside |
| Wrong or stale answers, lost lines | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Failed or partial searches | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Failed or refused bulks | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Searches up to 1 h: p50, ms | 2.02 | 3.16 | 1.92 | 1.85 | 2.73 | 2.10 | inside |
| Searches up to 1 h: p99, ms | 19.2 | 29.1 | 15.9 | 16.3 | 23.4 | 17.7 | inside |
| Worst 10 s window: p99, ms | 260 | 311 | 391 | 463 | 333 | 317 | inside |
| Multi-day searches: p99, ms | 527 | 511 | 506 | 454 | 472 | 506 | **below**, -7.6% |
| Acknowledgement: p50, ms | 221.6 | 219.4 | 217.2 | 217.2 | 223.8 | 219.4 | inside |
| Acknowledgement, one service: p50, ms | 201 | 199 | 195 | 199 | 203 | 199 | inside |
| Acknowledgement: p99, ms | 343 | 347 | 347 | 343 | 350 | 347 | inside |
| Acknowledged to searchable: p99, ms | 1239 | 1252 | 1239 | 1227 | 1239 | 1239 | inside |
| Acknowledged to searchable: maximum, ms | 1252 | 1277 | 1252 | 1264 | 1252 | 1252 | inside |
| Plateau indexer CPU, cores | 0.949 | 1.04 | 0.926 | 0.888 | 1.05 | 1.02 | inside |
| Plateau searcher CPU, cores | 1.04 | 1.14 | 0.889 | 0.858 | 1.04 | 0.946 | inside |
| Store requests/s | 83.3 | 82.5 | 83.3 | 86.2 | 84.5 | 86.4 | **above**, +3.5% |
| Store GETs/s | 44.3 | 43.5 | 44.3 | 47.4 | 45.5 | 47.5 | **above**, +7.0% |
| Store PUTs/s | 38.2 | 38.2 | 38.3 | 38.1 | 38.2 | 38.2 | inside |
| Throttled store requests, % | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| New searcher: slowest start, ms | 436 | 432 | 403 | 1227 | 753 | 1396 | **above**, +184.0% |
| Bytes sent by indexers per line | 882 | 858 | 856 | 879 | 863 | 874 | inside |
| Indexer: peak resident memory, MB | 1186 | 1229 | 1187 | 1227 | 1209 | 1233 | inside |
| Searcher: peak resident memory, MB | 820 | 770 | 824 | 776 | 806 | 885 | inside |
| Preload duration, s | 71.9 | 71.9 | 76.3 | 79.2 | 81.7 | 78.8 | **above**, +10.2% |
| Whole run: wall time, s | 188.7 | 189.1 | 193.5 | 197.5 | 199.7 | 196.7 | **above**, +4.4% |
| Whole run: CPU time of the machine, s | 640.0 | 608.8 | 636.7 | 641.4 | 699.2 | 674.3 | **above**, +5.9% |
| Generator: search send lag p99, ms | 2.47 | 3.71 | 1.27 | 1.44 | 2.49 | 1.50 | inside |
| Generator: bulk send lag p99, ms | 4.44 | 5.75 | 4.14 | 3.64 | 4.71 | 4.18 | inside |
| Virtual CPUs' wait for the host, s | 4.4 | 98.8 | 2.9 | 3.6 | 70.8 | 13.2 | inside |

Every run met 28 targets, missed 3 and left 8 unmeasured. The same three were missed each time: the p99 of id look-ups, the new searchers' share of the search CPU,
and store bytes read more than twice. Their values were not recorded. No run saturated the generator, and no process exited unexpectedly.

## Outside the earlier range

| Figure | Median before | Median after | Runs after the fixes |
|---|---|---|---|
| New searcher: slowest start | 432 ms | 1,227 ms | All above the range. The worst, 1,396 ms, is near the target of 1,500 ms. |
| Preload of 30 M lines | 71.9 s | 79.2 s | All above |
| Whole run: wall time | 189.1 s | 197.5 s | All above. The preload accounts for most of the difference. |
| Whole run: CPU time, with the generator and the store | 636.7 s | 674.3 s | All above, one by only 1.4 s |
| Store requests | 83.3/s | 86.2/s | All above. The added requests are GETs: 44.3/s to 47.4/s. |
| Multi-day searches: p99 | 511 ms | 472 ms | Two below, one at the lower bound |

## Limits

- Three runs per commit give only a rough range. The host was contended during the second run of each commit, and those two runs have the highest search p50 and p99.
  That widens the earlier range, so a small change in search latency or plateau CPU would not show.
- Single runs were worse than any earlier run in figures whose median is inside the range, such as the worst window (463 ms, target 500 ms) and a searcher's memory (885 MB).
- Only the two commits were measured. No difference was profiled or traced to a particular fix.
