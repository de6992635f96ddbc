# Assigned replicas

The rules for moves, counts and standbys have since changed: see [replica-moves.md](replica-moves.md).

## Problem

The old design is commit **d45b8ef** (`cells.md`, `hot-indexes.md`, `many-searchers.md`). At `tenth` on separate machines its surge p99 was 219 ms and its
worst window 6.2 s. Of 21,182 searches over 100 ms, 8,844 were in scale-in and 7,921 followed the change of hot services. There were three causes:

1. Each root estimated its index's load from its own share, and counted queue delay as load. So delay added cold roots, whose fills added delay.
2. Rendezvous hashing with warm-up and cool-down curves moved most keys in scale-out, and again in scale-in.
3. Nothing summed a node's load, so two hot keys could share a one-core node.

## Design

The coordinator plans one table from the searchers' reports (ARCHITECTURE.md, "Replicas"). Load estimators, spreads, redirects, cells, index classes, tails,
both curves and the cold second choice are deleted. These choices were reasoned, not measured:

| Choice | Rejected alternative |
|---|---|
| A unit enters the table where it is already served | Hashing over only the older searchers. It needs no entries, but one node that starts a minute early gets everything. |
| The catalog's owner derives name ranges from local minima of the common prefix length | Splitting ranges by load: a cold cluster would begin with every small index on one node. |
| Fetches from large segments go to slots that are independent of the unit's replicas | Fetching where the hit was found: each of ten new replicas of a 4 M row unit would load all 260 MB. |
| Each segment orders the fill tree differently | One tree per unit, whose top would send every byte. |
| A new replica asks a sibling which chunks searches have read | Copying the sibling's cache, which also holds what was only prefetched or passed on. |

## Old and new on the same simulated traffic

The simulation charges nothing for scans and has few lines, so with its default costs neither design saturates a node. To make a hot service need more than one
searcher, we raised the cost of messages and bytes:

    dunlin-sim load --time-scale 0.12 --search-rate 200 --searchers 8 --services 100 --line-rate 100 --bulk-rate 10 \
      --message-cost-micros 400 --byte-cost-nanos 400 --seed N

This is 8 to 60 searchers and 1,500 searches/s. Each cell has seeds 0, 1 and 2. A figure is the p99 of the worst 5 s window, in ms. The second row also includes read leases and
the new merge policy, so it is not the gain of the table alone. Each later row is one change.

| Version | Ramp and plateau, with the change of hot services | Scale-in | Failed |
|---|--:|--:|--:|
| Old placement (1487f4d, unchanged since d45b8ef) | 750, 770, 940 | 646, 183, 307 | 0, 15, 0 |
| The table | 47, 135, 393 | 115, 108, 95 | 0 |
| Urgent reports from 8% of a node, not 30% | 51, 47, 68 | 82, 108, 118 | 0 |
| And no smoothing from 1.4 times the planned load, not 2 (kept) | 33, 80, 57 | 82, 31, 90 | 0 |
| The table, and hedging late roots to a sibling after 15 ms (dropped) | 200, 805, 445 | 80, 156, 88 | 0 |

With the simulation's defaults (20 to 150 searchers, 3,000 searches/s, one seed), fill bytes per line went from 916 to 460 with the table and the merge policy, and the part from
owners from 837 to 202. With read leases and views per shard as well they were 766, of which 206 from owners: units then got more replicas. Simulated segments are tiny, so these bytes are mostly footers.

## Each rule disabled in turn

The same command, at 219ccb7. Differences below about 40 ms are noise.

| Disabled | Ramp and plateau | Scale-in | Decision |
|---|--:|--:|---|
| Nothing | 45, 55, 79 | 146, 104, 107 | |
| Two replicas from 20 requests a second | 176, 123, 159 | 70, 81, 114 | Kept |
| Moves from overloaded searchers | 76, 31, 31 | 43, 52, 24 | Moves from 20% of a node did harm, since scale-in undid them. They remain, because otherwise a tier that has grown for good would leave its new searchers idle |
| Moves below 35% of a node | 71, 91, 47 | 82, 51, 52 | The new limit |
| The less delayed of two replicas | 82, 56, 44 | 69, 111, 95 | No gain shown. Kept, since it is the only relief for one very popular aggregation, which this traffic lacks |
| Preferring old searchers for replacements | 45, 55, 79 | 127, 105, 106 | No gain shown. Kept, since a simulated move loads kilobytes and a real one tens of megabytes |
| Views per shard | 49, 49, 31 | 75, 145, 69 | No gain in latency with so few shards and segments. View checks per search are 0.37 with it and 0.41 without |

## On separate machines

The first `tenth` run (165 machines, one run, the first three commits of the table) is optimistic, because the store's disks filled after 60 s and most writes were then refused. It stopped before scale-in. Most plateau
windows had a p50 of 10 ms and a p99 of 55 to 75 ms. Searchers sent 11.5 packets per search, where d45b8ef sent 21, and the busiest was 37% busy. It showed two faults:

- **From empty caches, searchers loaded about 10 GB in 30 s**, twice the last hour's bytes, and sent 1,700 hedges. A loading searcher looks slow, and the hedge went to a searcher that had to load the same unit. Large searches are now
  hedged only to replicas. Also delaying the failover from a silent searcher by 150 ms broke the fault test's limit of 300 ms, so that was dropped.
- **The change of hot services had a p99 of 2.1 s for one 5 s window.** New replicas were assigned within a second, but each had to load about 45 MB and pass as much on, which takes a one-core node 2 to 3 s. So "a new replica serves
  within 1.5 s" does not hold for large units. These now get up to four replicas as soon as the tier has spare searchers, at the cost of more fill bytes.

The second run (9daa068, full length, one run) had neither correction. No search failed, plateau windows had a p99 of 50 to 65 ms, and new searchers did 84% of the work. But **the surge p99 was 290 ms, worse than
d45b8ef's 219 ms**, the worst window was 1.7 s, and fills were 885 bytes per line. Most slow searches were in scale-in, where the 20 remaining searchers, with 11 GB of cache, received 34 GB at up to 70 MB/s each. We had assumed that loading
before serving is free. Four changes followed together, from reading the code against those figures, so none has a figure of its own:

- Replacements loaded every chunk that had been read once in 90 s, mostly by a fetch. They now load only those that were read twice and are still cached.
- They loaded at full speed, which saturates one core. They are now paced at 12 MB/s per core.
- A full cache keeps new entries in 3% of its capacity until their first hit, so it could evict a replica's chunks before it served. They now count as hit.
- Full caches count as overload, so the planner could move units back to searchers that drained next. It now moves nothing for load during scale-in.

Two further runs had the standby replicas, the hedge rule and the fill budget, but not those four changes. The window with the change of hot services had a p99 of 624 ms in one and no peak in the other. The first
had a surge p99 of 86 ms and 890 fill bytes per line, but a worst window of 8.7 s and 17 searches that timed out. The second, with slow nodes, had 71 ms, 9.2 s and 233 failed searches. Late in the first run's scale-in the remaining searchers received only 20 to 35 MB/s, so we suspect a standing queue in the fill budget.

By the end of a run the last hour alone nearly fills those 20 caches, and a fetch that misses loads about 3 MB to return 110 KB. Letting the owner return the rows is what we would try next.

## Views per shard

A root that takes every view of an index plans and sends all its segments, and holds a lease on each shard. For one index with several shards, a replica of each shard now takes its own view.
Searches of several indexes, with a second pass, with `top_hits` or that wait for writes still send segment lists, and so does any search after a failure.
So do searches of more than an hour: with views per shard, a cold 30-day search took 2.49 s, not 1.36 s, because each searcher got one request per shard and planned its reads apart for each.

## Wrong guesses

- **An estimated cost per call is not enough.** The meter adds 0.4 ms per call to the time in slots. Where calls cost more, hot units had too few replicas. The coordinator now charges a searcher's
  unexplained CPU time, above the median searcher's, to its units. In one run with `--time-scale 0.15 --line-rate 300 --bulk-rate 20 --byte-cost-nanos 500`, the three windows before the change of hot
  services went from 246, 317 and 135 ms to 64, 39 and 39 ms, and the change from 2,586 to 1,372 ms. Fills rose from 6 to 17 MB.
- **The periodic 500 ms windows of a growing index were not placement.** A view reveals an index's next version two log writes before the catalog makes it current, and every search waited for that. A search now
  goes on with the old version if the catalog confirms, during the search, that the new one is still pending. With `--services 1 --indexers 10 --searchers 12 --search-rate 130 --time-scale 0.12 --line-rate 2000` the
  worst window was 539 ms in the old design, 841 ms with views per shard (a stale search then tried both paths), and 21 ms with this change. The last run had a newer write path and searched fewer shards.
