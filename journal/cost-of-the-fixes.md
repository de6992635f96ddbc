# Cost of the correctness fixes

At 4e25e03, the slowest start of a new searcher takes 2.8 times as long, the preload takes 10% longer, and the store gets 3.5% more requests.
The medians of search latency up to 1 h, acknowledgement latency, time until searchable and plateau CPU stay inside their earlier ranges.
Later sections measure f210973 and 433cf95e, at which indexer CPU and the search p50 are higher too, and 0ff99455, which has every fix.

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

## Second comparison: `fc6d7ea` against `f210973`

No run had a wrong answer or a failed request. At `f210973`, the slowest start of a new searcher takes 2.9 times as long, plateau CPU is 20% higher on indexers
and 14% higher on searchers, the p50 of searches up to 1 h is 0.35 ms (17.5%) higher, and the preload takes 7% longer.
The medians of those searches' p99 and of the store request rate stay inside their earlier ranges.

### Method

The commits are `fc6d7ea` (before) and `f210973` (after); the source of `dunlin-bench` differs only in its `faults` module. Each ran three times, alternately and without
a warm-up, in a network namespace with only loopback. The machine was an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB, on a shared host.

```sh
cargo build --release --locked -p dunlin -p dunlin-bench
target/release/dunlin-bench surge --profile local --time-scale 0.25
```

### Results

The earlier range is that of these three new runs of `fc6d7ea`. A percentage is the change of the median. Store rates cover the ramp, the plateau and the scale-in.

| Figure | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 | Median after |
|---|---|---|---|---|---|---|---|
| Exit status | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Answers checked | 32155 | 30571 | 32328 | 31407 | 31179 | 31064 | inside |
| Wrong or stale answers, lost lines | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Failed or partial searches | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Failed or refused bulks | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Searches up to 1 h: p50, ms | 1.96 | 2.17 | 2.00 | 2.35 | 2.28 | 2.40 | **above**, +17.5% |
| Searches up to 1 h: p99, ms | 21.4 | 17.3 | 15.7 | 19.2 | 17.7 | 18.6 | inside |
| Worst 10 s window: p99, ms | 317 | 231 | 215 | 308 | 240 | 224 | inside |
| Id look-ups: p99, ms | 268 | 260 | 211 | 279 | 222 | 224 | inside |
| Bystander services: p99, ms | 126 | 65.8 | 66.5 | 38.8 | 39.2 | 33.8 | **below**, -41.7% |
| Multi-day searches: p99, ms | 486 | 501 | 521 | 521 | 521 | 477 | inside |
| Acknowledgement: p50, ms | 219.4 | 219.4 | 219.4 | 221.6 | 219.4 | 223.8 | **above**, +1.0% |
| Acknowledgement, one service: p50, ms | 199 | 199 | 199 | 201 | 197 | 203 | **above**, +1.0% |
| Acknowledgement: p99, ms | 343 | 343 | 340 | 347 | 347 | 347 | **above**, +1.2% |
| Acknowledged to searchable: p99, ms | 1239 | 1239 | 1156 | 1239 | 1239 | 1239 | inside |
| Acknowledged to searchable: maximum, ms | 1239 | 1239 | 1239 | 1252 | 1239 | 1252 | **above**, +1.0% |
| Plateau indexer CPU, cores | 0.856 | 0.962 | 0.884 | 1.06 | 1.04 | 1.10 | **above**, +19.9% |
| Plateau searcher CPU, cores | 0.971 | 1.00 | 0.930 | 1.11 | 1.07 | 1.15 | **above**, +14.3% |
| New searchers' share of the search CPU, % | 64.0 | 61.2 | 61.7 | 63.9 | 60.9 | 62.1 | inside |
| Store requests/s | 86.68 | 82.60 | 83.85 | 89.71 | 83.16 | 84.59 | inside |
| Store GETs/s | 47.67 | 43.66 | 44.74 | 50.51 | 44.02 | 45.62 | inside |
| Store PUTs/s | 38.26 | 38.19 | 38.35 | 38.41 | 38.33 | 38.19 | inside |
| Throttled store requests, % | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Store bytes read more than twice, MB | 41.9 | 29.5 | 36.8 | 29.9 | 33.4 | 35.2 | inside |
| New searcher: slowest start, ms | 655 | 387 | 357 | 761 | 1264 | 1133 | **above**, +192.8% |
| Fill bytes per ingested line | 437 | 389 | 393 | 430 | 479 | 470 | **above**, +19.6% |
| Bytes sent by indexers per line | 872 | 880 | 883 | 871 | 889 | 877 | inside |
| Indexer: peak resident memory, MB | 1216 | 1237 | 1242 | 1220 | 1224 | 1221 | inside |
| Searcher: peak resident memory, MB | 780 | 875 | 838 | 854 | 827 | 826 | inside |
| Idle searcher: resident memory, MB | 19.7 | 20.0 | 19.8 | 22.0 | 22.5 | 22.6 | **above**, +13.6% |
| Preload duration, s | 72.3 | 71.1 | 72.3 | 78.6 | 77.5 | 76.4 | **above**, +7.2% |
| Whole run: wall time, s | 188.9 | 187.9 | 189.4 | 196.7 | 196.8 | 195.4 | **above**, +4.1% |
| Whole run: CPU time of the machine, s | 631.7 | 612.5 | 610.0 | 662.0 | 664.3 | 659.0 | **above**, +8.1% |
| Generator: mean CPU, cores | 0.934 | 0.936 | 0.918 | 0.952 | 0.947 | 0.969 | **above**, +1.9% |
| Generator: search send lag p99, ms | 2.44 | 1.40 | 1.36 | 1.47 | 1.55 | 1.40 | inside |
| Generator: bulk send lag p99, ms | 4.22 | 4.06 | 3.71 | 4.02 | 4.02 | 4.10 | inside |
| Virtual CPUs' wait for the host, s | 0.24 | 0.46 | 0.33 | 0.32 | 0.39 | 0.55 | inside |

Every run met 28 targets, missed 3 and left 8 unmeasured. The same three were missed each time: the p99 of id look-ups (at most 200 ms), the new searchers' share
of the search CPU (at least 70%), and store bytes read more than twice (0 MB). No run saturated the generator, and no process exited unexpectedly.

### Outside the earlier range

All three runs of `f210973` lie outside the range unless stated otherwise. The values are medians.

- New searcher's slowest start: 387 to 1,133 ms. The worst run took 1,264 ms; the target is 1,500 ms.
- Plateau CPU: 0.884 to 1.06 cores on indexers, and 0.971 to 1.11 cores on searchers.
- Searches up to 1 h, p50: 2.00 to 2.35 ms.
- Fill bytes per ingested line: 393 to 470. One run is inside the range.
- Idle searcher's resident memory: 19.8 to 22.5 MB. The target is 30 MB.
- Preload: 72.3 to 77.5 s. Whole run: 188.9 to 196.7 s of wall time, and 612.5 to 662.0 s of CPU time, with the generator and the store.
- Generator's mean CPU: 0.934 to 0.952 cores.
- The three acknowledgement latencies and the maximum time until searchable are each one histogram bucket (1%) higher. Only the acknowledgement p99 is above in all runs.
- Bystander services' p99 improved: 66.5 to 38.8 ms.

### Limits

- Three runs per commit give only a rough range. The first comparison's runs of `fc6d7ea`, one of them on a contended host, had a search p50 of 1.92 to 3.16 ms
  and a plateau searcher CPU of 0.889 to 1.14 cores. Both ranges contain the medians of `f210973`.
- The first comparison's 3.5% rise in store requests is neither confirmed nor excluded: here the runs of `fc6d7ea` alone differ by 4.9%.
- The phases have a quarter of their normal length, so these figures do not compare with those of a full run. The table is a selection of the benchmark's figures.
- `f210973` is 199 commits after `fc6d7ea`, and the differences are those of all of them together. None was profiled or traced to a particular fix, and `4e25e03` was not run again.

## Third comparison: `fc6d7ea` against `433cf95e`

No run had a wrong answer or a failed request. At `433cf95e`, the slowest start of a new searcher takes 2.4 times as long, the preload takes 12% longer,
store PUTs and plateau indexer CPU are each 5% higher, and the search p50 is 4% higher.

### Method

The commits `fc6d7ea` (before) and `433cf95e` (after) each ran three times, alternately and without a warm-up, in a network namespace with only loopback;
the source of `dunlin-bench` differs only in its `faults` module. The machine was an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB, on a shared host.

```sh
cargo build --release --locked -p dunlin -p dunlin-bench
target/release/dunlin-bench surge --profile local --time-scale 0.25
```

### Results

The earlier range is that of these three new runs of `fc6d7ea`. A percentage is the change of the median. Store rates cover the ramp, the plateau and the scale-in.

| Figure | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 | Median after |
|---|---|---|---|---|---|---|---|
| Exit status | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Answers checked | 30544 | 30949 | 31429 | 32016 | 30636 | 31855 | **above**, +2.9% |
| Wrong or stale answers, lost lines | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Failed or partial searches | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Failed or refused bulks | 0 | 0 | 0 | 0 | 0 | 0 | inside |
| Searches up to 1 h: p50, ms | 3.01 | 2.86 | 2.95 | 3.10 | 3.07 | 3.01 | **above**, +4.1% |
| Searches up to 1 h: p99, ms | 28.5 | 25.1 | 25.1 | 23.9 | 24.6 | 23.9 | **below**, -4.8% |
| Acknowledgement: p50, ms | 217.2 | 223.8 | 223.8 | 221.6 | 221.6 | 221.6 | inside |
| Acknowledgement: p99, ms | 343 | 347 | 350 | 343 | 347 | 343 | inside |
| Plateau indexer CPU, cores | 1.23 | 1.26 | 1.23 | 1.33 | 1.29 | 1.24 | **above**, +4.9% |
| Plateau searcher CPU, cores | 1.47 | 1.36 | 1.33 | 1.40 | 1.39 | 1.38 | inside |
| Store requests/s | 79.31 | 83.49 | 82.61 | 84.83 | 85.28 | 84.83 | **above**, +2.7% |
| Store GETs/s | 40.48 | 44.49 | 43.72 | 41.23 | 41.64 | 41.34 | inside |
| Store PUTs/s | 38.14 | 38.24 | 38.10 | 40.07 | 40.14 | 39.94 | **above**, +5.1% |
| Store bytes read more than twice, MB | 29.9 | 32.2 | 29.4 | 29.7 | 20.9 | 22.1 | **below**, -26.1% |
| New searcher: slowest start, ms | 553 | 411 | 423 | 1006 | 1215 | 832 | **above**, +137.8% |
| Idle searcher: resident memory, MB | 20.0 | 20.4 | 20.3 | 23.3 | 22.9 | 23.1 | **above**, +13.8% |
| Preload duration, s | 81.4 | 74.4 | 77.6 | 89.1 | 87.2 | 86.0 | **above**, +12.4% |
| Whole run: wall time, s | 198.0 | 192.2 | 195.6 | 208.1 | 206.2 | 205.5 | **above**, +5.4% |
| Whole run: CPU time of the machine, s | 825.3 | 738.1 | 760.2 | 829.8 | 811.4 | 795.2 | inside |
| Virtual CPUs' wait for the host, s | 0.74 | 0.94 | 0.72 | 0.91 | 1.33 | 0.39 | inside |
| Targets met, of 31 measured | 28 | 28 | 28 | 28 | 29 | 28 | inside |

Every run left 8 targets unmeasured and missed those for the new searchers' share of the search CPU and for store bytes read more than twice.
All but After 2 also missed the p99 of id look-ups. No run saturated the generator, and no process exited unexpectedly.

### Outside the earlier range

All three runs of `433cf95e` lie outside the range unless stated otherwise. The values are medians.

- New searcher's slowest start: 423 to 1,006 ms. The worst run took 1,215 ms; the target is 1,500 ms.
- Preload: 77.6 to 87.2 s. Whole run: 195.6 to 206.2 s of wall time.
- Store PUTs: 38.14/s to 40.07/s. All store requests: 82.61/s to 84.83/s. Requests other than GETs and PUTs, by subtraction: 0.76/s to 3.53/s.
- Plateau indexer CPU: 1.23 to 1.29 cores. One run is inside the range.
- Searches up to 1 h, p50: 2.95 to 3.07 ms. One run is at the upper bound.
- Idle searcher's resident memory: 20.3 to 23.1 MB. The target is 30 MB.
- Answers checked: 30,949 to 31,855. One run is inside the range.
- Two figures improved: the p99 of searches up to 1 h (25.1 to 23.9 ms), and store bytes read more than twice (29.9 to 22.1 MB, one run inside the range).

### Limits

- Three runs per commit give only a rough range. `fc6d7ea` itself measured higher than in the second comparison: a search p50 of 2.95 against 2.00 ms,
  and a plateau indexer CPU of 1.23 against 0.884 cores. That exceeds the differences between the commits in these figures, so compare only within one table.
- `f210973` was not run again, so these runs do not show whether its higher plateau CPU and search p50 have since fallen.
- The phases have a quarter of their normal length, so these figures do not compare with those of a full run. The table is a selection of the benchmark's figures.
- `433cf95e` is 309 commits after `fc6d7ea`, and the differences are those of all of them together. None was profiled or traced to a particular fix.

## At 0ff99455

The same command ran three times for each commit, alternately, on 32 AMD EPYC cores. Every run exited with 0, and none had a failed search or bulk.

| Figure | `fc6d7ea` | `0ff99455` | Median after |
|---|---|---|---|
| New searcher's slowest start, ms | 411, 407, 423 | 669, 1,227, 717 | **above**, +74% |
| Store PUTs per indexer, /s | 19.3, 19.2, 19.2 | 20.1, 20.1, 20.1 | **above**, +4.7% |
| Preload duration, s | 73.5, 77.4, 79.3 | 79.9, 80.5, 81.0 | **above**, +4.0% |
| Whole run: CPU time of the machine, s | 659, 652, 658 | 653, 696, 669 | **above**, +1.6% |
| Plateau indexer CPU, cores | 1.01, 0.978, 0.919 | 0.986, 1.08, 1.00 | inside |
| Plateau searcher CPU, cores | 1.13, 1.07, 0.962 | 0.958, 1.11, 0.987 | inside |
| Acknowledgement: p99, ms | 347, 343, 350 | 343, 350, 347 | inside |
| Newest lines: p99, ms | 29.4, 19.9, 16.7 | 16.3, 19.0, 17.5 | inside |
