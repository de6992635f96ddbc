# Goodput at ten times the sustainable rate of searches

## Problem

Goodput must stay at 80% of the peak. With nine refusals for each search, a refusal may then cost 2.2% of a search: 9 µs for a search of 0.4 ms.
`tests/operations/measure_search_goodput.py` measures it. The earlier generator could not send ten times the capacity of a release build.

## Causes

1. **Admission oscillated.** A search is counted as work in progress once its size is known, which is within its first slot. A cheap search ends in that slot, so
   waiting ones were never counted. Only the standing limit refused them, and it ended as soon as it had drained the queue. So up to 8,192 searches were admitted again,
   the median took 1.4 s, and each return of the limit refused every tenant. It now lasts until it has refused nothing for 3 s, and spares small tenants.
   Counting unsized searches at a typical cost would also work, but would refuse earlier at the start of a surge.
2. **A refusal parsed the search and resolved its indexes.** The receiving node now forwards only what searchers have lately admitted, plus 5% and 200 a second.
3. **No refusal is cheap enough.** Without parsing, one still costs about 50 µs on thousands of connections. The kernel has 45% of the profile, and no function
   of Dunlin's own on that path has over 1.3%. So the rate of refusals must fall, and a server can lower it only by answering later.

## Pacing

A tenant's refusal waits 1 ms for each of its refusals that is waiting, per core. That is 50 ms, as before, up to 1,000 refusals a second, and at most 5 s.
A client with a bounded pool then cannot send more. A client that opens connections without bound gains nothing from it, so pacing stops at three quarters of
the node's connections.
