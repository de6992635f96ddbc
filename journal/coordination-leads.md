# Leads on coordination and recorded histories

Independent models' tests of fc6d7ea left these suspicions untried. Each run below used real processes of a debug build on the `cloud` profile, on a busy machine.

## Tried, and did not occur

| Lead | Run |
|---|---|
| A disconnected `_delete_by_query` keeps its context | After six disconnects, a key with a limit of 2 opened two points in time. |
| Listing or opening points in time while their holders are paused deletes their records | Both records were there afterwards, and the limit held. |
| Concurrent repeats of a scroll's second page close it | In 20 scrolls, four concurrent requests through three nodes got that page, and the third page followed. |
| A kill of the node that invalidates a key leaves it listed as invalidated, but working | Six kills after 20 to 300 ms: four keys stayed valid and listed so, and two were refused. [Updates of keys](storage-and-operator-leads.md#leads-on-lost-data-run-again) were whole too. |
| A page of a point in time takes 15 s to fail in a store outage | It got 503 after 8.0 s. |
| Gets and deletes wait 8 s after a takeover, as they once did in the [prefix check](independent-check.md) | 12 kills of one of three indexers, with 200,000 client ids. None of 2,876 gets, 566 bulks of deletes and 1,161 of overwrites failed, and the slowest took 3.1 s. The original run, with its other faults and large requests, was not repeated, so that wait is still unexplained. |

## Occurred

| Lead | Record |
|---|---|
| The list of points in time is wrong while their holders are paused | [Fixed](bugs/listing-omits-point-in-time-of-paused-holders.md) |
| Two coordinators with one address alternate; a leader without a state reassigns shards | [Fixed](bugs/leader-without-reach-keeps-leading.md) |
| A searcher without the store keeps its replicas | Fixed for [one store](bugs/searcher-without-store-keeps-replicas.md) and for [several](bugs/searcher-without-one-store-keeps-replicas.md) |
| A scroll request gets no response for 45 s from a node that is cut off from one indexer | [Fixed](bugs/failed-scroll-opening-waits-twice.md) |
| Another cluster's node answers at a reused address | [Fixed](bugs/reused-leader-address-mixes-clusters.md) |

## Not tried

- Most indexers lose the store. By design nothing then moves, since that looks like an outage of the store.
- A searcher that misses an announcement among 1,500 members.
- Large messages on slow links, and faults with TLS.
- Streamed responses, retention, damaged objects and added indexers in the recorded workload.
- From the code: while some searcher is lost at least every 30 s, a lost or expired scroll gets 503 and never 404. No record says which searchers have held it.
