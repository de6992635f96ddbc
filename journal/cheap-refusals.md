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
