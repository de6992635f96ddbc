# Simulating load

## Problem

Three failures appeared only on many machines: one slow indexer slowed every bulk, a saturated store never recovered, and costs per search grew with the
cluster. A run that shows them takes 45 to 550 core-hours. The simulation could show none, since its network had no bandwidth and its CPUs were infinitely fast.

## Options

| Option | For | Against |
|---|---|---|
| Charge each poll its real CPU time, at real rates | Scans cost what they cost. | Seeds no longer replay. By arithmetic, `tenth` runs at a tenth of real time on one thread, and full size at under a hundredth. |
| Fixed costs per poll, job, message and byte, at a low line rate | Deterministic, and about as fast as real time | Scans are free, and small segments have more overhead per line. |

We built the second. Query execution was 3% of the searchers' CPU at half size, so it is the cheapest cost to leave out. The costs come from the runs on separate
machines: 0.1 ms per message and 20 ns per byte at each end, and 125 MB/s per direction. The 10 µs per poll and the job costs are guesses.

A link is a first-in, first-out queue, but a flow puts only a millisecond of data into it at a time, 128 KiB at 125 MB/s. Without that, a heartbeat would wait behind a whole 16 MiB upload, which TCP does not do.

## Check against real machines

Both columns are the engine of d45b8ef. The simulation ran `load --time-scale 0.1 --search-rate 100`, in 29 CPU-seconds of a debug build.

| At `tenth` | Separate machines | Simulation |
|---|--:|--:|
| Bytes sent by indexers per line, without bulk responses | 1,794 | 1,896 |
| Of those, the log | 767 | 861 |
| Of those, to searchers | 579 | 685 |
| View checks per search | 1.6 | 1.4 |
| Acknowledgement p99 | 354 ms | 289 to 304 ms |
| Fill bytes between searchers per line | 396 | **12** |

The write path agrees. The last row does not: at 4,000 lines/s no index is large enough to leave its root, so the simulation says little about fills between searchers.

With 6 indexers, 3 searchers, 1,000 lines/s and 20 searches/s, each disturbance takes 10 CPU-seconds:

| Disturbance | Bulk p99 | Search p99 | On one real machine |
|---|--:|--:|---|
| None | 303 ms | 12 ms | 316 ms and 9 ms |
| Slow nodes | 916 to 1,259 ms | 680 to 1,058 ms | 1,418 ms and 420 ms, with no slow searcher |
| Slow log prefix | over half fail | a fifth fail | not run |
| Narrow store, for 30 s | all fail, **still 40 s after its end** | 10 ms | The full-size run never recovered either. |

## What went wrong

The slow data prefix first showed nothing. At a low line rate the 512 MiB of uncommitted writes never fill. The indexers' byte limits now shrink with the line rate.
