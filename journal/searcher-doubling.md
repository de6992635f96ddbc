# Doubling the searchers, and the heuristics of routing

## Problem

In 0.1.0, 32 searchers served 1.24 times the rate of 16 at the same latency. The target is 1.8. Routing also had many rules without a measurement of their own.

## Measuring it

`tests/scale/measure_searcher_doubling.py` ramps a fixed tier of each size to overload with real processes, and needs an idle machine. The simulation does the same on any machine:

    dunlin-sim load --control --indexers 4 --searchers N --search-rate $((38 * N)) --services 400 --line-rate 200 --bulk-rate 10 \
      --time-scale 0.4 --message-cost-micros 400 --byte-cost-nanos 200

| Searches/s on 16 and 32 searchers | With a p50 of 25 ms | With a p99 of 100 ms |
|---|--:|--:|
| Simulation, seed 0 | 4,100 and 8,150: **1.99** | 3,760 and 7,200: 1.92 |
| Simulation, seed 1 | 4,060 and 7,920: **1.95** | 3,770 and 6,770: 1.80 |
| Separate machines, 2d69126, one run each | Not reached: 17.5 ms at 3,430, and 19.7 ms at 6,870 | 3,200 and 5,950: **1.86** |

Most of the gain since 0.1.0 is probably that of assigned replicas and read leases, which had not been measured this way.

One cost did grow with the tier. A node chooses the less delayed of two replicas, but the more searchers there are, the more rarely it calls each, and a measured delay decays in half a second. The choice now also uses the CPU
load that the coordinator publishes. With 32 searchers near saturation and 1 ms per message, three seeds had a p50 of 26, 31 and 49 ms, against 151, 112 and 108. The p99 did not change beyond its noise. The run on separate machines lacked this.

## Each heuristic disabled in turn

One simulated run each, with a switch that was not committed. The scenarios were a change of hot services, slow nodes, a paused searcher, 2,000 indexes with wildcards, 900,000 preloaded lines, and the overloads and the
growing index of `fan-out.md`. Worst windows differ by about 100 ms from noise alone.

| Heuristic | With it, without it | Decision |
|---|---|---|
| Ask whether a late root lags before hedging it, and hedge small indexes to a cold searcher | Slow nodes: 260 and 275 ms, then 15 and 15. Paused: 11 and 13 ms | **Deleted.** A root is hedged as a leaf is. |
| Send the root's suspects with each request | Identical in every run | **Deleted.** It also scanned every peer for each search. |
| Batch the checks of refreshed indexes apart | 1.145 and 1.123 checks per search, at equal latency | **Deleted** |
| Remember an index's logged version | Growing index: 45 and 2,064 ms | Kept |
| The less delayed of two replicas | Change of hot services: 149 and 319 ms | Kept |
| Give the root's own segments a head start | 171 and 257 leaf bytes per search | Kept |
| Cache leaves' results on the root | 0.147 and 0.162 leaf calls per search | Kept |
| One root for an index's multi-day searches | 0.147 and 0.163 | Kept |
| A wildcard counts as a share of a check | 1.145 and 1.188 checks per search | Kept |
| Probe later while all calls are slow | Overload B: 825 and 539 answered | Kept |
| Wait longer for probes after a slow one | Cold start: p50 550 and 1,183 ms. Overload B: 825 and 878 answered | Kept |
| Hedge late leaves and roots | Slow nodes: 260 ms, 391 without leaf hedges and 258 without root hedges. Paused: 11, 11 and 19 ms | Kept, near the noise |
| Count a hedged call as a delay of its peer | Slow nodes: 260 and 302 ms | Kept, near the noise |
| Send repeats of an aggregation to one replica | Nothing, since simulated scans are free | Kept. Real result caches save 6 to 13% of the CPU. |

## The crate

`dunlin-searcher` went from 8,600 to 6,600 lines. About 2,170 of those were moved, not deleted: `dunlin-scheduler` and `dunlin-views` need nothing of a searcher. A test keeps its modules free of import cycles.
