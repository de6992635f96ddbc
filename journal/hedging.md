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

`dunlin-sim load --disturbance stolen-searcher-cpu` pauses searchers as those hosts do. Its searches make only about four calls, and there the delay hardly matters: **the tail is the receiving searcher's pauses, which nothing can hedge.**

| 45 to 60 searchers, one run each | p99 on the plateau, ms | Hedges per search |
|---|--:|--:|
| A milder disturbance: the old delay; the new one | 41 to 57; 45 to 48, by window | 0.008; 0.024 |
| Second replicas from 20 requests/s; from 1 | 76; 68 | 0.034; 0.041 |
| The latter with one useless hedge in 16, for leaves; roots; both | 71; 67; 72 | 0.06; 0.09; 0.10 |
| The latter with delays that never fall | 74 | 0.013 |

So more hedges than these gain nothing, and those of roots cost 10% more CPU time. The gain for searches of 10 to 45 calls was not measured alone.
