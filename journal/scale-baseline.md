# How the cost of 0.4.0 grows with its data

## The problem

The surge gives latency at one size. Speed work needs to know how CPU and store reads grow with rows and indexes, on searches that nobody chose in advance and with checked answers.
The earlier figures came from scripts that checked only the status. `dunlin-bench scale` now measures them on the surge's data with its oracle ([method](../docs/benchmarks.md#cost-as-data-grows)).

## dfd576cd

Three runs with seed 1 on an otherwise idle 32-core AMD EPYC virtual machine, with the buckets in memory. No checked answer was wrong. To fit 20 minutes, five clusters ran side by side:

| Cores | `dunlin-bench scale` | Preload, s | Segments |
|---|---|--:|--:|
| 0-13 | `last-hour --sparse --sizes 144000000` | 162 (first run) | 1,149 on 4 shards |
| 14-23 | `last-hour --sizes 36000000 --periods 2 --drill-downs 20` | 132 to 136 | 291 to 308 |
| 24-31 | `last-hour --sparse --sizes 36000000 --measurements mix` | 142 to 148 | 272 to 276 |
| 20-31 | `cold-day --sizes 50000000 --samples 2 --indexer-count 3` | 60 to 66 | 53 to 58 on 5 shards |
| 18-31 | `cold-ids --sizes 15000000 --samples 2 --indexer-count 2` | 45 to 50 | 255 to 305 per shard |

So they shared memory bandwidth, and the last four some cores. **Compare a later version with a new run of dfd576cd in the same arrangement**, not with these times.
Not run: 275 M rows, the default data above 36 M, a day of 100 M, and 30 days above 15 M.

| Figure | Size | Target | Run 1 | Run 2 | Run 3 |
|---|---|--:|--:|--:|--:|
| Sparse mix, CPU ms per search | 36 M | | 11.1 | 11.1 | 9.9 |
| | 144 M | 5 | 50.6 | 49.1 † | 50.4 † |
| Four times the rows cost | | 2 | 4.6 | 4.4 | 5.1 |
| Curlew, derived in proportion from 144 M | 1,100 M | 25 | 387 | 375 | 385 |
| Default mix, CPU ms per search | 36 M | | 28.7 | 29.8 | 27.0 |
| Curlew, derived in proportion from 36 M | 1,100 M | 50 | 878 | 912 | 825 |
| Drill-down, CPU ns per row in range; 2 of 160 steps refused in each run | 36 M | 2 | 29.3 | 26.3 | 28.5 |
| Speedup on 8 cores: grouped percentiles, sparse | 144 M | 5 | 4.22 | 1.98 | 1.21 |
| The same, default data | 36 M | 5 | refused | refused | refused |
| Speedup on 8 cores: newest lines, sparse | 144 M | | 3.20 | † | † |
| The same, default data | 36 M | | 1.03 | 0.90 | 0.84 |
| Absent trace id, GETs per shard | 15 M | 110 | 310 | 296 | 332 |
| MB per shard | | 7.2 | 23.0 | 23.8 | 22.5 |
| Absent numeric id, GETs per shard | 15 M | 110 | 441 | 473 | 474 |
| MB per shard | | 7.2 | 52.2 | 51.3 | 58.8 |
| Curlew's GETs per shard for a trace, derived in proportion to segments | 900 TB | | 6,353 | 6,416 | 6,002 |
| Trace id in the largest index, slower of 2, ms | 15 M | 2,000 | 465 | 488 | 425 |
| Numeric id, likewise | | 2,000 | 989 | 968 | 1,151 |
| Trace id in all indexes, slower of 2, ms | 15 M | 5,000 | 3,129 | 2,589 | 3,057 |
| Numeric id, likewise | | 5,000 | 3,444 | 5,153 | 3,772 |
| Rare word, bytes read per row | 50 M | 1 | 25.4 | 25.5 | 25.4 |
| Errors per minute, bytes read per row | 50 M | 0.2 | 4.69 | 4.76 | 4.70 |

† That part of the output was cut off. The mix's figure is computed back from the derived one, which was kept.

A day of Curlew's largest index would read 140 GB for the word and 26 GB for the errors (derived). A cold sample without its search had at most 3 GETs and 0.7 MB.

| Kind of step, 36 M rows (target 8 ns) | Steps | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| Add a value | 15 | 1.81 | 1.90 | 1.72 |
| Exclude a value | 18 | 2.21 | 2.39 | 2.14 |
| Zoom | 17 | 1.99 | 2.03 | 2.04 |
| A word in any field | 18 | 4.93 | 4.98 | 5.00 |
| A rare word | 6 | 2.33 | 1.53 | 1.75 |
| A trace id | 6 | 0.18 | 0.16 | 0.14 |
| A numeric id | 4 | 6.18 | 6.13 | 5.75 |
| Counts by a field | 21 | 10.3 | 10.6 | 11.5 |
| Counts by message | 15 | 20.5 | 20.2 | 19.6 |
| Distinct counts | 18 | 159 | 140 | 155 |
| Percentiles | 22 | 47.4 | 40.5 | 44.8 |

- Distinct counts and percentiles cost the most by far. Some get 400, because their aggregations need over 256 MiB. The top 5 users with percentiles per minute are refused at only 2 M rows.
- The speedup of the sparse percentiles varies from 1.2 to 4.2, for an unknown reason. The host delayed the machine's CPUs for 28 s in run 1, and for 165 and 117 s in the others.

Three later runs on such a machine had `wide --sizes 4000 --seconds 10` on 14 cores, and `indexer-cores` with 8 on 14 and with 1 on 4. More indexes were not run there.

| Figure | Target | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| A trace in 4,000 indexes with 8 M rows, CPU ms of all nodes | 15 | 1,264 | 2,740 | 2,189 |
| The searcher's part | | 818 | 1,489 | 1,167 |
| Errors by service, likewise | 50 | 571 | 1,431 | 923 |
| The searcher's part | | 426 | 827 | 608 |
| Searches of both kinds | | 34 | 18 | 23 |
| Curlew's cores for 20 traces a second, derived in proportion to indexes | | 253 | 548 | 438 |
| Lines/s of an indexer on 1 core | | 154,000 | 128,000 | 154,000 |
| On 8 cores | | 313,000 | 266,000 | 317,000 |
| Their ratio | 4 | 2.03 | 2.07 | 2.05 |
| Seconds for which the host delayed the machine's CPUs | | 37 | 309 | 83 |

The wide figures vary twofold, in the order of the host's delays. The 8-core indexer used 2.7 to 2.8 cores, while its default memory budget refused about 6,500 bulks a run.

## dfd576cd on three cores of a busy machine

These are single runs, in which all processes shared the cores.

| Run | Result |
|---|---|
| `wide --quick`: 1,000 indexes, 2 M rows | A trace costs 94 ms of CPU, and errors by service 85 ms. |
| `wide --sizes 40000`, with freshness probes | Stopped after 10 minutes. A trace took 9 to 120 s, one timed out, and the searcher was twice removed as silent. |
| `indexer-cores --quick` | 140,000 lines/s on one core. On two, 187,000 with 1.15 cores busy and 429s from the memory budget. |

`compare --drill-down --line-count 2000000 --steps-per-round 24` had 2 server cores and a 1.5 GB heap. All answers agreed. It flatters Dunlin: OpenSearch warmed up for 10 CPU-seconds per kind
instead of 90, and at a fifth of the default size the peers' fixed costs weigh more.

| Times the best peer (target 2) | No mapping | Mapping |
|---|--:|--:|
| Add a value | 10.0 | 8.6 |
| Exclude a value | 14.2 | 12.0 |
| Zoom | 7.7 | 5.7 |
| A word in any field | 2.1 | 1.5 |
| A rare word | 0.83 | 1.1 |
| A trace id | 4.2 | 0.93 |
| A numeric id | 0.22 | 0.27 |
| Counts by a field | 1.3 | 1.2 |
| Counts by message | 0.56 | 0.53 |
| Distinct counts | 0.61 | 0.50 |
| Percentiles | 1 of 72 refused | 1 of 72 refused |

## What made a measurement untrue

| First version | Effect | Now |
|---|---|---|
| Indexers without caches count as cold. | They keep small segments in memory apart from their caches. At 1 M rows an absent trace took 90 GETs per shard and met its target, and some searches took none. | They restart after the preload: 154 GETs. |
| Cold searches start 12 s after the preload. | A shard had 643 segments, of which later merges left 235. | The indexes are searched and left to merge for 65 s first. |
| Only the preloaded lines have client ids. | The live lines spread an index of 1,100 lines/s over 3 shards. | All its lines have ids, which fixes the shards. |
| The surge's shippers also probe freshness. | Their searches counted as the measured ones' CPU. The share was not measured. | They reach no searcher. |
| A refused step ends `compare --drill-down`. | dfd576cd had no result at 2 M rows. | That kind has the rate 0. |

Rejected without a run:

- **Growing one index through the three sizes.** It saves two preloads, but each size's segments would overlap all earlier ones in time.
- **One preload for all cold searches.** A day of the largest of 1,400 indexes has 0.4 M of 100 M rows, so 0.2 bytes per row would allow about one GET.
- **Pinning the running searcher to one core** for the speedup. It would still divide the search for eight, which inflates the ratio.
- **The timeline of `surge --sparse`.** It has no lines for the minutes of the preload, which would empty half of every 5-minute range.
