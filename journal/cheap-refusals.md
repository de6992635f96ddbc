# Goodput at ten times the sustainable rate of searches

## Problem

Goodput must stay at 80% of the peak. With nine refusals for each search, a refusal may then cost 2.2% of a search: 9 µs for a search of 0.4 ms.
`tests/operations/measure_search_goodput.py` measures it. The earlier generator could not send ten times the capacity of a release build.

## Causes

1. **Admission oscillated.** A search is counted as work in progress once its size is known, which is within its first slot. A cheap search ends in that slot, so
   waiting ones were never counted. Only the standing limit refused them, and it ended as soon as it had drained the queue. So up to 8,192 searches were admitted again,
   the median took 1.4 s, and each return of the limit refused every tenant. It now lasts until it has refused nothing for 3 s, and spares small tenants.
   Counting unsized searches at a typical cost would also work, but would refuse earlier at the start of a surge.
2. **No refusal is cheap enough.** Without parsing, one still costs about 50 µs on thousands of connections. The kernel has 45% of the profile, and no function
   of Dunlin's own on that path has over 1.3%. So the rate of refusals must fall, and a server can lower it only by answering later.

## Pacing

This is the first version. [Many connections](#many-connections) changed both of its bounds.

A tenant's refusal waits 1 ms for each of its refusals that is waiting, per core. That is 50 ms, as before, up to 1,000 refusals a second, and at most 5 s.
A client with a bounded pool then cannot send more. A client that opens connections without bound gains nothing from it, so pacing stops at three quarters of
the node's connections.

## Each change alone

Searches of 0.4 ms on 4,000 connections, on a busy machine where the peak itself varied from 1,900 to 2,900 a second. The figure is therefore the query engine's
share of the searcher's profile, which is steadier. All have the lasting standing limit, which alone cut the median of successes from 1.4 s to 0.1 to 0.2 s.

| | Engine's share, % | Refusals a second |
|---|---|---|
| Neither | 27 | 5,900 |
| Pacing (kept) | 40, 41 | 1,000 |
| Early refusal | 10 | 13,700 |
| Both | 42, 42 | 1,000 |
| 8 shards on 4 searchers: pacing; both | 51; 44 | 1,300; 2,000 |

## What failed

- **Early refusal** (f2a4ee4, removed in 5c02c93). After a 429, the receiving node forwarded only what searchers had lately admitted for that key and index, and refused
  the rest unparsed. The guess was that this would be the main gain. But a client's pool is a closed loop, so a cheaper refusal only brings the next request sooner.
- **Sending refusals in batches every 32 ms**, for warmer CPU caches: the engine's share was 71 and 72% against 69%, in one run. Not kept.
- **Judging a small tenant by its searches in progress alone.** Three of the other tenant's 30,485 requests got 429 in five minutes, when 27 or 28 of its searches had
  accumulated. Its share of the recently admitted searches now counts too.
- Pacing of at most 2 s left 1,900 refusals a second on 4,000 connections.
- Past the bound on held connections, which was then half, 9,000 connections gave 26 to 59% of the peak. **A client without a bound on its connections still misses the target**
  for searches under about 4 ms.

## Results

Idle 8-core machines, release builds, one one-core searcher, 4,000 connections, one run each, with early refusal still present. Peaks were the best of three periods of 6 s.

| Search | 0.2.0, 40 s | Now, 40 s | Now, 300 s |
|---|---|---|---|
| 0.3 ms | 49% | 83% | 88% |
| 1.5 ms | 70%, with a median of 4.2 s | 90%, 0.09 s | **72%**, of a peak whose periods had 472, 694 and 421 a second |
| 0.7 s | | | 1.4 a second, above the underestimated peak |

Pacing keeps the client from sending most of its excess: of the 30,000 searches a second that it schedules in the first row, 3,750 reach the node.

With peaks of 20 s, another run gave 89% for the second row over 300 s, and 85% for 8 shards on 4 searchers, where the queue took all 4,000 connections and nothing was refused.
The first row gave **72%** on 512 connections, where a closed loop of 32 had itself reached only 79% of one of 2. It gave **23%** on 9,000 connections, with 18,600 refusals a second:
that is past the bound of pacing on a node whose limit on open files allows 10,000.

## Many connections

The bound of three quarters was meant to leave connections for others, but the [connection table](connection-limit.md) already admits probes and evicts for smaller tenants.
It is removed. A connection with a delayed refusal counts as idle, so it is evicted before one with a request in progress, and then closes without its 429.
Jitter had also cut the longest delay to a mean of 3.75 s. A refusal now ends at most 7 to 7.5 s after the request's arrival, so time in the queue counts toward it.

`cheapest` on a node that allows 10,000 connections, in release builds, at a load average of 30 to 110 on 32 cores. Each figure is one run. Peaks were the best of three
periods of 8 s and varied from 2,400 to 3,800 a second, so a difference of ten points may be noise. Another tenant searched on a new connection every 100 ms.

| Change, added to the rows above | 9,000 connections, 25 to 30 s | 100 s | 429s a second | Other tenant's median | 15,000 connections |
|---|---|---|---|---|---|
| 0.2.0 | 28% | | 9,300 | 650 ms, two thirds refused | |
| Pacing up to three quarters | 59%, 52% | 42% | 6,000 to 7,100 | 42 to 420 ms | 33% |
| No such bound | 72% | 57% | 1,900 to 2,300 | 3 ms | 51%, of the lowest peak |
| Longer delay (kept) | 70%, 74% | 68%, 72% | 1,100 to 1,200 | 3 ms | 38% |

**This still misses 80%.** The kept build gave 99% on 4,000 connections with nearly as many refusals, so they no longer explain the loss. On 9,000 the p99 of successes stays at 4 s
even over 100 s, against 86 ms. An untested guess is that refusals come in bursts, between which the standing limit expires after its 3 s and admits a long queue again.
Past the node's limit, 2,200 to 3,200 connections a second were accepted only to get 503. We did not try accepting more slowly, since probes wait in the same listen queue.

**Bulks are unchanged.** Their 25 to 33% was mostly the generator: its one process was saturated, admitted bulks took up to 19 s, and the indexer was partly idle.
The same build gave 34% with one process and 60% with four, which sent all 1,550 bulks a second. Delaying every refusal by 20 s gave 79% on 9,000 connections, of a peak that was
14% lower, with the same worst window of 58%. It was not kept. The indexer grew from 808 to 1,247 MB, each held socket keeps about 100 KB of its body in the kernel,
and 20 s is past the timeout of many clients. Two such runs at once put the machine's TCP under memory pressure.
