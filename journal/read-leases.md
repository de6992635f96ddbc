# Read leases

## Problem

Every search asked the owner of every shard for its view. Checks per search grew with the cluster, and one slow owner delayed every search that touched it: on separate machines the mean
wait for views went from 5 ms at a tenth of the full size to 90 ms at half. A plain cache is not allowed, because no search may show less than one that ended before it began, even without a token.

All figures below are single runs of `dunlin-sim load`, in simulated time.

## Design

A lease promises one thing: the shard's visible sequence number will not change. Any recent cached view at that number may then be searched.

| Option | Verdict |
|---|---|
| Leases per index, invalidated only if the index changed | A busy log index changes at every advance, so it saves nothing. Searches of two indexes would also report a shard's sequence number going backward, which the simulation forbids. |
| One open request per owner, renewed every 200 ms | Not built. By estimate, 5 renewals and 3 more requests per second and shard exceed the budget of 0.8 checks per search. |
| Long leases, invalidated at every advance | Measured below. A paused holder delays all the shard's indexes, and it costs 40% more requests. |
| Leases that expire at the next scheduled advance | Measured below. The advance waits for nobody, but if the owner is not running at that moment, searches wait. |
| **Expiring leases, and long ones for 10 s after the owner wakes 100 ms late** | Chosen. The two others are the two branches of `ReadLeases::grant_lease`. |

A holder sends two requests a second per shard. One is held until the owner announces the next segments, and one until it makes them visible 150 ms later. Clock drift leaves a gap of about 15 ms,
in which searches check as before. An advance that a request forces, and a release, send invalidations. The pair (epoch, sequence number) orders grants and invalidations, so no other counter is needed.

Wait for views, p50 / p99 in ms, with `--time-scale 0.2 --searchers 4 --surge-factor 1 --search-rate 200 --services 10 --line-rate 1000 --bulk-rate 30`:

| | No leases | Long | Expiring | Chosen |
|---|--:|--:|--:|--:|
| `stalls` | 1 / 3 | 0 / 1 | 0 / 1 | 0 / 1 |
| `slow-nodes`, with ejection | 1 / 502 | 0 / 553 | 0 / 339 | 0 / 8 |
| `all-indexers-slow` | 291 / 400 | 0 / 317 | 67 / 363 | 0 / 363 |
| Requests per search in `stalls`, with invalidations | 2.94 | 0.64 | 0.48 | 0.48 |
| Oldest view at an advance in `searcher-paused`, ms | 1,002 | 1,790 | 1,151 | 1,151 |
| The same in `slow-nodes`, p99 and maximum | 1,001; 1,147 | 1,501; 2,252 | 1,497; 1,842 | 1,500; 1,844 |

The p99 of `slow-nodes` is close to a step: the chosen design's p99.9 is 709 ms.

Checks per search on the plateau, renewals included, with 4,000 services:

| Nodes | No leases | Leases | With assigned replicas | Target |
|---|--:|--:|--:|--:|
| 6 indexers, 150 searchers | 1.28 | 0.49 | 0.58 | 0.8 |
| 60 indexers, 1,500 searchers | Not run | 0.91 | 0.76 | 1.5 |

## Details

- **Demand counts saved requests.** A wildcard checks all of an owner's shards in one request, while each lease costs two a second. So a search adds only its share of a request to each shard.
- **An early commit waits for the scheduled advance** of a leased shard. Forcing one would invalidate every lease and skip the announcement.
- **A merge's notice starts at the next renewal**, since holders hear of nothing in between.
- **A renewal loads the announced segments of the node's units.** At 20 searches/s the mean wait for bytes fell from about 1 ms to under 0.5 ms. At 100 searches/s, where a search sees
  every announcement anyway, neither latency nor bytes changed. The gain is near the noise.
- **Relays and pacing were deleted** in 9a1035f. With leases, no owner asked for pacing at 150 searchers. At 1,500, pacing saved 4% of the checks (0.87 against 0.91), and that run had failed searches while the one without had none.
  Pacing returned in d1c481d, without the relays: while leases are suspended, nothing else bounds an owner's requests. With it, 12,000 searches in 0.5 s on 24 searchers cause at most 1,200.

## Limits

- All indexes of a leased shard become searchable 150 ms later (1.15 s at most, from 1.0, and [more on a noisy owner](owner-capacity.md#leases)), because the shard has one visible sequence number.
- A forced advance waits for a silent holder until its lease ends: up to 1.3 s, or 1.8 s at a slow owner. That holder then gets no lease on the shard for 10 s.
- Five forced advances in 2 s suspend the shard's leases for 10 s, whichever index caused them. Its searches then check as before.
- An owner that runs for 100 ms of every 500 ms still sets the p99 until it is ejected.
- At 1,500 searchers the p99 was 0.5 to 5 s with or without pacing. The catalog was suspected; `catalog-relays.md` has the causes.

## Checks

`dunlin-model` searches 310,104 states with clock drift, the freshness bound and two indexes, and each of 14 weakened variants fails. In 200 simulation seeds, 98,000 shard views came from leases and
20,840 invalidations were sent. `remove_safety_rules.py` catches each of its seven read lease rules within 100 seeds. An eighth, treating a failed invalidation as confirmed, survived 400 seeds, because most
failures are timeouts at the lease's end. A test of the indexer covers it.
