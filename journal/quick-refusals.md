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
| `TimeoutLimit` | Once a quarter of the searches of some indexes and range time out, only as many run as were answered in the last 3 s. | Nothing: no limit saw a saturated network |
| Wide searches | After 2 s a search moves to a second account, or keeps its permits. The queue is a gate. | Permits that expired, and a queue of 8 s |
| Retries | A refusal is final after 100 ms, or if the next node has just refused. A search has 12 restarts in all, and one on an overloaded node. No fallback follows a timeout, except for partial results. | Separate counters |

The conditions that start an overload are unchanged, so that a burst or a failover's backlog is refused nothing.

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
| 80 ms, 2,000 indexes | 2.5 | 0; 0 | 9.3; 1.9 |

## What failed

- **One target for both delays.** Searches of 40 ms wait 75 ms for slots by design, so the limit fell until first-time searches were refused. A refusal waits for no slot.
- **Counting a tenant's less urgent searches against its urgent ones.** The backlog of repeats from before the first refusal then refused first-time searches.
- **A second account of twice the size for wide searches.** Searches that were bound by CPU filled it, and leaves refused them half done: 73 to 75% goodput.

## What remains

An overload is recognized after 2.5 to 4 s. Searches that arrive until then queue in gates or in the client, and their refusals are late.
