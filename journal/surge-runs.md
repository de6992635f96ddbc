# The rebuilt tiers on separate machines

Assigned replicas, read leases, ejection and the new log were built side by side, and judged alone only in the simulation (`load-simulation.md`). These `tenth` runs judge them
together. There is one run per row, on unequal virtual machines, so a difference of a few tens of milliseconds means nothing. No checked answer was wrong in any.

| Commit | What was new | Search p99 | Worst window | Failed searches | Acknowledgement p99 | Fill bytes per line | Indexer bytes per line |
|---|---|--:|--:|--:|--:|--:|--:|
| d45b8ef | (an earlier run) | 219 ms | 6.2 s | 42 | 354 ms | 985 | 2,000 |
| 9daa068 | Replicas, leases, zstd, 60 ms slots | 290 ms | 1.7 s | 0 | 516 ms | 885 | 1,228 |
| 4fb4ba8 | Standby replicas, the fill budget | 86 ms | 8.7 s | 17 | 403 ms | 890 | 1,186 |
| 98643cc | Paced replacements, no fill budget, 50 ms slots | 107 ms | 3.8 s | 1 | 403 ms | 966 | 1,245 |

The build called 98643cc here was that commit before a rebase, so it lacks 0b262fc, the faster ejection. The first row's indexer bytes come from network counters, and the others leave out TLS and TCP.

## What we learned

- **The plateau is on target,** at a p99 of 50 to 100 ms in most windows of all three runs. View checks fell from 1.6 to 0.74 per search.
- **The change of hot services** cost a window of 1.3 s, since each new replica loaded 45 MB. With standby replicas it was 255 and 168 ms.
- **Scale-in is not solved.** Its last window was 1.4 s, 7.9 s with the fill budget, and 3.5 s without it but with paced replacements. So the pacing shows no gain there and may be a loss; the
  windows from 370 to 400 s went from 480-790 ms to 235-390. The next thing to try is to let owners return the rows of cold fetches.
- **Fill bytes did not fall.** Owners send 336 per line, down from 579, but searchers send each other 618, up from 396. Standby replicas and fetch slots are copies too. We have not apportioned it.
- **Fewer log copies cost latency.** The p99 was 354 ms with 35 ms slots and is 403 with 50, while the bytes still miss their target.

## Faults

| Run | Result |
|---|---|
| Slow data prefix, 98643cc | No bulk failed, and the p99s were 88 and 375 ms; d45b8ef failed 65% of bulks on one machine. 1,381 searches failed: 442 named that prefix, and 939 timed out, presumably on it too. Four searchers were lost with their machines. |
| Slow nodes, 4fb4ba8 | All 8 were ejected within 6 s, and 15 s later the p99s were 71 and 383 ms. But 712 bulks and 197 searches that were queued at the slow owner timed out during its 4 s takeover. 0b262fc shortens that, in simulation only. |
| Indexer killed, 98643cc | Search p99 2,614 ms, and 1,119 bulks failed. **d45b8ef did better** in its one run: 1,290 ms, and no failed bulk, though 288 failed searches. |

After the kill, the takeovers ended within 3.3 s. Four survivors' machines then used over 2.1 cores each, and one fell behind. It was ejected after 8 s for slow log uploads, but a planned move now
commits first, and its two moves took 14 and 19 s. So the node that most needs to shed a shard is the slowest to do it. Ingest also costs 14% more CPU than before. We have not separated the two causes.

## Efficiency

On an idle machine, `compare` at 2891c35 against d45b8ef, three alternating runs each, lost 14% of ingest per CPU-second, and 19%, 9%, 13% and 17% on shapes a, b, d and f. The ingest loss matches zstd's
0.3 to 0.8 µs per line. We first blamed the memory budget for the searches. The likelier cause was one request per shard for old data, which 8f7f6de ended: afterwards, in one concurrent run on a busy machine,
the six shapes were at 1.20, 1.05, 1.40, 1.22, 0.96 and 1.07 times d45b8ef's rates. That needs an idle run. So does the multi-day p99 at `local`, which was ten times d45b8ef's while the fill budget existed.

## From 0.2.0 to 0.3.0

The simulation had hidden the scale-in failure, so this time main ran on separate machines about every 12 minutes. Two clusters shared one pool of surge searchers, six minutes apart, since a
surge needs them for only half of a run. Each row is again one run. From 2d69126 on, fill bytes are compressed by about 1.55, so a third of their fall is compression and not fewer copies.

| Commit | What was new | Condition | Search p99, ms | Worst window, ms | Acknowledgement p99, ms | Fill bytes | Indexer bytes |
|---|---|---|--:|--:|--:|--:|--:|
| 4f37894 | | Three times the searches | 553 | 7,356 | 379 | 2,351 | 1,326 |
| d1c481d | Owners return cold rows; standbys get no traffic | One indexer lost 60% of its CPU to its host | 166 | 511 | 669 | 647 | 1,301 |
| 434412c | Old chunks move with their replica | Slow log prefix | 60 | 501 | 368 | 660 | 1,255 |
| 2d69126 | Compressed fills and log groups; eviction order | Kill and pause | 60 | 588 | 387 | 516 | 1,076 |
| 9a8dd2b | | Three times the searches, gzip | 94 | 1,998 | 387 | 792 | 971 |
| 3433607 | Moved units load before they serve | None | 54 | 901 | 361 | 411 | 1,065 |
| 3433607 | | Kill and pause | 59 | 368 | 375 | 500 | 1,058 |
| 5766d88 | | Stalls | 50 | 340 | 996 | 420 | 1,060 |
| 5766d88 | | Slow data prefix | 57 | Failures | 364 | 416 | 1,066 |
| 5766d88 | | Slow nodes | 55 | 506 | 364 | 593 | 1,053 |
| b154d4e | 60 ms slots; zstd for rows and small batches; a drained replica is replaced in full | None | 44 | 427 | 375 | 435 | 980 |

- **Our explanation of the killed indexer, above, was wrong.** The benchmark's own 16,000 `_cat/shards` calls saturated the survivors, because each one summed every index on every indexer.
- **The two runs at three times the rate are not a clean pair.** In the first, the generators received 137 MB/s each, which is their limit. So the second asked for gzip.
- **Scale-in was also a matter of cache capacity.** A fixed tier of 20 searchers, which we ran only to save machines, drifted from 140 to 500 ms with no scale-in at all. `cache-eviction.md` has the cause.
- **A machine that its host starves was a better test than our slow node.** It was slow in short slices, so it was never ejected, and it set everybody's acknowledgement time. The rule that it led to has run only in simulation.
- **`tenth` says little about the hottest index of the full size.** It was on target when `hot-index` answered half of its searches (`fan-out.md`). That is now the largest gap, so we did not run the full size.
- The change of hot services still costs a window of 1.9 s at three times the rate, and cost 1.5 s in the run with a slow data prefix.
- The runs that doubled the indexers were not clean either: one store machine of the larger one received 143 MB/s, and bulks got 503 as well as 429 (350 and 673 of them).

## Runs that were wasted

The store's 8 GiB disks filled in one; 24 GB for each of three machines suffice. Four more were abandoned because the preload could not end before the start time. It takes up to 220 s.
