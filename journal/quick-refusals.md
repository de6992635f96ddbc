# Overload ends in quick refusals

## Problem

What is admitted should finish in time, and the rest get 429 within 250 ms. Instead, three limits opened when the tier was slow, and overloads ended in timeouts.

A sudden surge to 2.3 times the capacity of two one-core searchers showed why. Both were saturated, yet their wait for a slot was 0 to 20 ms, and views and loads took 300 ms each:
the responses waited in the runtime's queue. The searches counted as blocked, which lifted the limit.

## Design

| Mechanism | Rule | Replaces |
|---|---|---|
| `ConcurrencyLimit` | After the first refusal, a node's limit follows the wait in the runtime's queue and for slots, between 32 per core and twice the searches in progress. Idle cores raise it, so blocked searches need no exemption. | The fixed standing limit, its reserve per tenant and its exemption |
| Small tenants | By recent CPU time | By recent count, which refused a light tenant beside 100 costly ones |
| Leaves | 512 per core in a lasting overload. Those of gated searches are refused once two per core have waited 1 s. | A delay that ignored scans |
| Gates | In an overload a search waits 120 ms. A class that takes over 2 s has the last gate. Only a search that lacks a view passes without a permit. | 6 s, and no permit after 6 s without an answer |
| `TimeoutLimit` | Once a quarter of the searches of some indexes and range time out, only as many may load committed bytes as were answered in the last 3 s. Repeats count separately. | Nothing: no limit saw a saturated network |
| Wide searches | After 2 s a search moves to a second account, or keeps its permits. The queue is a gate. | Permits that expired, and a queue of 8 s |
| Retries | A refusal is final after 100 ms, or if the next node has just refused. A search has 12 restarts in all, and one on an overloaded node. No fallback follows a timeout, except for partial results. | Separate counters |

An overload still starts only after 2.5 s, so that a burst or a failover's backlog is refused nothing. On a node, 256 searches per core that do not decline now count as growth, since a client's
pool of connections hides the rest. An overload also ends once four fifths of the recent time had spare capacity: each periodic burst would otherwise extend it.

## Measured

One run each, on five cores of a busy machine. `surge --profile local --indexer-count 1 --searcher-count 2 --surge-searcher-count 0 --line-rate 4000 --preload-lines 6000000 --time-scale 0.2 --search-rate 300 --disturbance sudden-surge`:

| Change, added to the rows above | Timeouts | 429s | Slowest 429, s | Signal |
|---|--:|--:|--:|--:|
| None | 36,670 | 25,393 | 10.1 | 4 to 5 |
| The limits | 10 | 77,483 | 7.6 | 6 |
| No retry on a refusing node, which halved the calls for refusals | 24 | 72,379 | 2.5 | 7 |

Wildcard searches on two searchers, in an open loop for 22 s with a 10 s timeout:

| Searches | Load | Timeouts before; after | Median answer before; after, s |
|---|--:|--:|--:|
| 1.5 s, four shards | 2.5 | 45; 0 | 5.6; 5.3 |
| The same | 10 | 27; 0 | 7.0; 3.4 |
| 0.15 s, four shards | 2.5 | 25; 0 | 3.8; 0.6 |
| 7 ms, each of one of 100 indexes | 2.5 | 5; 0 | 2.6; 0.4 |
| 80 ms, 2,000 indexes | 2.5 | 0; 0 | 9.3; 3.1 |

A simulated tier that is bound by its links, with seeds 1 and 2: `dunlin-sim load --services 1 --indexers 3 --first-index-shards 8 --modelled-indexer-line-rate 1000 --searchers 4 --surge-factor 1
--search-rate 100 --line-rate 200 --bulk-rate 5 --time-scale 0.15 --preload-lines 1200000 --memory-cache-mb 1 --megabytes-per-second 3`. Its searches of the last hour got 1,380 and 1,590 answers before,
and 2,540 and 2,790 after. Timeouts fell from 321 and 180 to 49 and 93. Seeds 3 and 4, run only afterwards, had 1,320 and 2,010 answers, with 224 and 163 timeouts.

`measure_autoscaling.py` with two one-core nodes, for 30 s of surge on five cores:

| Tier | Signal after 20 s; need | Searches for hits that failed or took over 1 s |
|---|--:|--:|
| Searchers | 7; 7 | 0.5% |
| Indexers, unchanged | 5; 6 | 0 |

## What failed

- **One target for both delays.** Searches of 40 ms wait 75 ms for slots by design, so the limit fell until first-time searches were refused. A refusal waits for no slot.
- **Counting a tenant's less urgent searches against its urgent ones.** The backlog of repeats from before the first refusal then refused first-time searches.
- **A second account of twice the size for wide searches.** Searches that were bound by CPU filled it, and leaves refused them half done: 73 to 75% goodput.
- **A target of 2 s for `TimeoutLimit`, which ended at half of its limit.** The simulated tier then had 1,560 and 2,720 answers, with 112 and 210 timeouts.
- **Priorities before the first refusal.** After a failover, newly hot services got 116 refusals with 182 searches in progress, most of which waited for bytes. Those now start no overload below 256 per core.

## What it costs

Past `--max-connections`, goodput fell from 71% to 58% (`measure_search_goodput.py cheapest`, 15,000 connections for a limit of 10,000, one run each). The runtime's queue is shorter, so the node accepts
3,300 connections a second for a 503 instead of 550, and a new connection waits 1.0 s instead of 3.5. Accepting more slowly was not built: the readiness probe waits in the same listen queue, for at most 3 s.
The earlier figure of 38% came from a blocking `connect`, which stopped the whole generator whenever that queue was full. On 4,000 connections goodput was 80% before and 79% after.

## What remains

An overload is recognized after 2.5 to 4 s. Searches that arrive until then queue in gates or in the client, and their refusals are late.
At ten times the rate of 1 s searches of eight indexes, 19 of those timed out. A gradual ramp to 1.4 times the capacity had 48 timeouts beside 15,539 refusals.
The indexers' signal is unchanged, and so is the growth of a new index far above one shard.
