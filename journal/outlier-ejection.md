# Outlier ejection

## Problem

A node was healthy or dead. One that answered every heartbeat late kept its 8 shards, and most bulks span enough shards to wait for it.
Among 60 real indexers, killing one slow machine raised ingest from 1.3 to 5.4 M lines/s.

## Decisions

- **Each node measures its own event loop lag** with a 100 ms timer. The figure is the mean wait of a request that arrives at a random time (the sum of
  squared lags over twice the period), so many short delays count for little. The heartbeat's round trip alone would not do: a searcher's 500 ms
  heartbeat can lock onto a 500 ms stall cycle and never see it. The other signals are that round trip, the log's upload time and refusals.
- **Callers' latencies are not reported.** That would be 60 figures in each of 1,500 heartbeats. The round trip stands in for them.
- **Two symptoms.** Lag at up to 30% CPU is a *stall*: the machine is the cause, so all shards leave at once, without the commit that precedes a
  [planned move](planned-moves.md). Everything else is a *backlog*, whose cause may be the load or the store: one planned move every 2 s, heaviest shard last,
  until the indexer is normal.
- **A heavy shard leaves an ejected indexer at most once in 10 minutes**, so it cannot eject one owner after another. There is no throttle message:
  admission already refuses the heaviest index first, for as long as the pressure lasts.
- **Ejections are in the published state, not the leader record.** A new leader adopts that state, and node ids do not outlive a restart, so storing them
  would only change a format.

## Measured

Simulated time: `dunlin-sim load --searchers 3 --surge-factor 1 --search-rate 20 --services 100 --line-rate 1000 --bulk-rate 30 --disturbance slow-nodes`, 6 indexers.
A 5 s window has about 150 bulks. No request failed.

| Bulk p99 per window, ms | Undisturbed | While shards move | From 15 s on |
|---|--:|--:|--:|
| Before, with no client on the slow node | 305-329 | | 920-1,323 |
| Ejection alone, with clients on it until `/_ready` fails | 300-319 | 2,782 | 288-313 |
| With 60 ms log slots and read leases, 3 seeds | | 3,368-3,874 | 315-372 |

The window of the move is worse than the fault itself, since the final commit runs on the slow machine. With 60 indexers, 3 slow ones lose their 24 shards,
each in one move, and nothing moves when all are slow. Slow prefixes and a narrow store moved no shard (6 indexers, 3 seeds each).

Real processes, one run of a debug build on one machine at a load average of 85 to 100: `dunlin-bench surge --profile local --time-scale 0.25 --indexer-count 5 --line-rate 50000
--preload-lines 500000 --search-rate 10 --disturbance slow-nodes`. Only the two slow nodes were ejected, and nothing failed. The bulk p99 per 10 s was 347 to 364 ms before the fault, 3,352 and
2,438 ms in the two windows of the move, and 354 to 357 ms from 16 s on.

**Avoiding a slow shard**, alone: for 5 s after a batch that took over 600 ms, a router sends lines with generated ids to the index's other shards. With one
index, bulks over 400 ms in the 9 s after the fault fell from 145, 116 and 85 to 77, 66 and 50 of about 600. Bulks that enter through the slow node stay slow, and an
index with one shard gains nothing.

## A stalled indexer with a backlog

In a `tenth` run on real machines, 712 bulks and 197 searches failed, nearly all for two shards of the throttled indexer. It was ejected after 5.1 s. Its successors waited
1.8 s for a release that never came, fenced it only because it then reported the store unreachable, and served after 4.0 to 4.3 s. The sum exceeds the timeouts of 8 and 8.5 s. Two changes:

- **Successors fence a slow owner at once if it keeps no shard.** The wait for a release protects the other shards of the owner's stream, and there are none. This is the
  failover path, so the seal, the fences and both leases are unchanged. The ownership lease already overlaps the replay, and cannot start before the seal.
- **An indexer is ejected after 3 consecutive stalls**, instead of 5 outlying samples of 8. The cost: a machine that stalls for only 3 s now causes a failover.

Simulated time, with the command above and `--time-scale 0.12 --byte-cost-nanos N`. Each figure is the p99 of the worst window in ms, for seeds 0, 1 and 2.

| N | Bulks before | Bulks after | Searches before | Searches after |
|--:|--:|--:|--:|--:|
| 20 (default) | 4,498, 4,445, 4,821 | 2,183, 2,651, 2,196 | 3,212, 3,622, 3,271 | 2,392, 2,492, 1,707 |
| 2,000 | 6,662, 6,868, 5,332 | 2,110, 3,079, 3,439 | 6,508, 7,353, 4,349 | 2,623, 2,318, 1,868 |
| 3,000 | 5,640, 6,797, 6,497 | 2,613, 2,702, 2,379 | 4,692, 6,882, 5,968 | 3,594, 5,940, 2,778 |
| 4,000 | 4 failed, 11 failed, 3,331 | 3,373, 3,281, 3,331 | 7,973, 1 failed, 5,453 | 4,282, 6,544, 5,453 |

No request failed after the changes. They were not measured separately, nor on real machines. In three runs (3,000 with seeds 1 and 2, 4,000 with seed 0) the shards were reassigned at
the same time as before, which suggests that the fence gives most of the gain.

## A stalled indexer in a busy tier

With the tier at about 50% CPU in simulation, a stalled indexer kept its shards for up to 12 s, and bulks failed. Two rules were too timid. Its CPU samples, which are noisy when it runs in bursts,
often exceeded 30%, so the stall counted as a backlog. And the median round trip sometimes passed its limit, which forbade every ejection. An indexer now counts as idle up to its tier's median
utilization, at most 45%, and a stall is compared only with the median lag. Over four seeds, the time until its shards moved went from 5.2, 5.0, 8.0 and 8.2 s to 5.2, 5.0, 4.0 and 5.2 s.

## Stolen CPU

In one `tenth` run, a machine lost 60% of its CPU to its hypervisor. The acknowledgement p99 was 669 ms for the whole run, and nothing was ejected: the lag figure squares each delay, so many short ones vanish.
`--disturbance stolen-cpu` models it with pauses of 20 ms on average.

| Signal, for a persistent outlier | Three seeds |
|---|---|
| Round trip over 10 ms and 3 times the median, in 20 of 32 samples | First move after 38 s, 37 s and never. A heartbeat starts only while its node runs, so it misses most pauses. |
| **Mean timer lag over 4 ms and 3 times the median, in 10 of 16 samples**, at no more than 1.3 times the median CPU | First move after 17 s, last after 31 s. The search p99 per window went from about 50 to 7 ms, and the bulk p99 from about 380 to 320 ms. |

The 4 ms is an estimate: that machine's log slots were about 6 ms late on average. The rule has not met such a machine again.

## Sixty indexers

With the arguments of `SIXTY_INDEXERS` and `LOW_RATES` in the load tests, `--time-scale 0.4` and seeds 1 to 3, no shard moved while all indexers were healthy or all were slow. With three slow ones, each of their 24 shards moved once. A killed
indexer's 8 shards left and came back, and no other moved. Every run refused 1 to 6 bulks, with or without a fault, and 24 to 87 with all indexers slow. The byte limits there are scaled to about ten bulks.

The test of slow indexers at those rates failed after unrelated changes, and for 5 of 24 seeds: a few refusals after the first window, or a 25th move. One 15-line bulk there stands for 50 MB. The test now
sends five times as many bulks of that size, which models the same load per indexer with limits five times larger. Its assertions and seed are unchanged, and 36 of 36 seeds had neither symptom.

## Doubling the indexers

`dunlin-sim load --indexers N --searchers 1 --surge-factor 1 --search-rate 1 --services 100N --line-rate R --bulk-rate R/440 --modelled-indexer-line-rate 40R/N --byte-cost-nanos 800 --message-cost-micros 2000 --disturbance slow-nodes`
makes CPU the limit, with one slow indexer. Refused bulks from 14 to 34 s after it slowed:

| Lines/s per indexer | 6 indexers | 12 indexers |
|--:|---|---|
| 2,000 | 0, 0, 0% | **0, 0, 0%** |
| 2,200 | **0, 0, 0%** | 8, 4, 6% |
| 2,400 | 3% | |
| 2,700, on an earlier build | 15% | 41% |

The highest rates without a refusal are 13,200 and 24,000 lines/s: 1.82 times, in steps of 10%. The healthy indexers rose 2.2 times. We attribute the rest to a bulk's one batch per shard, whose number grows with the tier.
Far past saturation the goodput rose only 1.4 times, since any one overloaded owner refuses a whole bulk.

## What failed

- **The first version ejected searchers that were filling empty caches**: 2 of 20 on real machines. It excused only those above 75% CPU, and counted round trips.
  A searcher is now ejected only for a stall. The cost: one that loses half its CPU and uses the rest stays in.
- **A busy indexer was ejected for 25.1 ms of lag**, in a run of real processes that overloaded a shared machine. Lag without idle CPU must now exceed 100 ms.
- **A stalled indexer with a backlog could not finish its final commits**, in the same run, and a successor waited 18 s. Successors then fenced an ejected owner
  after about 3 s. That was still too long, and now applies only to an owner that keeps other shards.
- **Refusals caused by a slow data prefix ejected an indexer that could not commit.** Its shards were unserved for 30 s, and 150 searches failed. Hence the two symptoms.
- **`/_ready` failed for the whole ejection**, up to 32 minutes after relapses, which would block a rolling update. It now returns after 20 s.
- **The first test of 60 healthy indexers was not healthy.** Its largest index began on one shard with 8 times an indexer's limit, and that owner refused writes and shed 3 other
  shards. The test then modelled 3,000 lines/s per indexer. After later changes no shard moves at the full rate, so that rate is tested again.
- **A shed shard went to another slow indexer**, which was ejected one sample later. Outliers of the last two samples now get no shed shard.
