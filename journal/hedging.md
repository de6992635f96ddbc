# Hedging, and the choice between replicas

## Problem

On virtual machines a search waits for its slowest call. In two runs of `tenth` a bare UDP round trip had a p99 of 17 and 54 ms, and a p99.9 of 42 and 181. Hedges, unanswered leaves and transit were the longest phase of 23% of the second run's slow searches.
A late call was hedged after the largest of three times: 40 ms, twice the mean of all the node's requests, fills and multi-day searches included, and 3/4 of the slowest probe of any peer, which halved only every 5 s.
So one stalled peer turned off hedging for all the others, just when hosts stall.

Hosts steal unevenly and for long. Over 5 s, a searcher of the second run lost 1, 7, 22 and 41% of its time at the 25th, 50th, 75th and 90th percentile. The autocorrelation was 0.87 after 5 s and 0.37 after 30.
Round trips over 64 ms were 0.34% on machines that lost under 2%, and 2.6% on those that lost over 40%. TCP resent only 0.04% of its segments, so its timeouts were left alone.

## The delay

| Option | Verdict |
|---|---|
| A quantile of each method's durations | Not built. A stalled peer raises it, and so delays the hedges that would help. |
| A ping after 10 ms, and a hedge if that is not answered | Not built. It adds a call to a fifth of the calls, and misses a leaf that waits for bytes. |
| **A delay per method that only useless hedges raise** | Chosen. A hedge is useless if the first replica still answers first. The delay settles where one call in 64 has one, from 10 ms, or 40 for a root. |

Calls that one event delays together raise the delay once, as one loss halves a TCP window once. Without that, 17 calls behind one stall would raise it from 10 to 400 ms.

In a test with one stalled replica, a search took 10 ms more, against at least 40 before. That test also showed that the hedge's receiver asked its parent in the fill tree, which was the stalled replica, and waited 120 ms for it. Such fills are now hedged too.

## The choice

A root prefers its second choice if that has a shorter expected delay. It calls each peer too rarely to measure that, so in 9b7ab110 the leader published each searcher's timer lag with its load.
**That was removed again:** it gained a little where searches make many calls, and lost a little where they make few.

## Measurements

`dunlin-sim load --disturbance stolen-searcher-cpu` pauses searchers as those hosts do. A temporary patch scaled the units' row limits down, so that one index of three shards had homes, and a search made 10 calls.
These runs had 20 searchers and 200 searches/s. Each figure is one seed's plateau. A message cost 0.5 ms at each end, which uses 25% of the cores, or 1.1 ms, which uses 53%.

| | p99 at 25%, ms | p99 at 53%, ms | Hedges per search at 25% |
|---|--:|--:|--:|
| No hedges of late calls | 130, 133 | 418, 231 | 0 |
| Delays that never fall, so 40 ms or more | 93, 121 | 263, 275 | 0.04 |
| **Delays as chosen** | **80, 78, 83** | **208, 193** | 0.25 |
| And three times the lag in the expected delay | 71, 76, 81 | 208, 168 | 0.19 |
| Eight times the lag | 74, 95 | 395, 288 | 0.13 |
| Three times the lag, and one useless hedge in 16 | 80, 88 | | 0.32 |
| Three times the lag, but switching only with a probability that grows with the difference | 97 | 230, 311 | 0.26 |
| Three times the lag, and counting the calls in flight to each peer | 94 | 238, 267 | 0.23 |

- **The delay gains a quarter of the p99, and the lag little:** a tenth of the p50 and the p90 at 53%, and a quarter of the hedges. A larger factor sends all roots to the same replicas, on figures that are seconds old.
- We guessed that a random threshold or the calls in flight would prevent that. Both were worse than neither.
- With 200 indexes and four calls per search, nothing mattered but second replicas: giving them from 1 request/s instead of 20 moved the p99 from 76 to 68 ms. The rest is the receiving searcher's pauses, which nothing can hedge.
  At about 30% of the cores, **the lag raised the p99 in 8 of 10 pairs of runs.** In the last four pairs, 5.4% of the searches took over 100 ms, against 4.8% without it.
  In the one run that we examined, the slow searches' roots were a few of the first searchers. A node's own load also raises its lag, so a direct measure of stolen time may do better.
- More hedges of roots gained nothing, and cost 10% more CPU time.

The delay was not measured alone on separate machines. In a run of `hot-index` that was overloaded, 4.6% of the calls were hedged. A delay that an overload has raised to 400 ms needs about 1,000 calls to fall to 10.
