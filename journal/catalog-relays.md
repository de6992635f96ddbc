# Catalog relays, and the simulation at 1,500 searchers

## Problem

Every wildcard, alias, pending version and cache miss called the owner of shard 0. At 30,000 searches/s and 40,000 indexes that was 4,800 requests a second on a two-core indexer.
Its views and commits then timed out too. A name request that a peer did not answer in 25 ms also went to shard 0, so delay there added load.

## Options

Decided by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Resolve on the replica of the name range | That replica must still revalidate each wildcard, and with 800 ranges almost no two checks would share a request. |
| A catalog version under a read lease | 1,500 holders renew, and creating an index would wait for the slowest of them. |
| A copy of the catalog on every searcher | Its memory grows with the indexes on every node, and each search still needs proof that the copy is current. |
| Batch for longer on each node | A node sees one wildcard a second, so there is nothing to batch. |
| **The eight oldest searchers relay, each with one batch per 20 ms** | Chosen. At most 400 requests a second, with no clock or lease in the safety argument. |

A relay answers only from a batch that it sent after the request arrived, which is the rule that the client already had. It sends its own result tags, so shard 0 mostly
compares a tag. The cost is a hop and up to 20 ms, so tiers of up to 192 searchers, and all indexers, call shard 0 directly. That threshold was not tuned. A node tries a second relay after 60 ms,
and shard 0 itself after 2 s.

## Results

    dunlin-sim load --indexers 60 --searchers 200 --search-rate 4000 --time-scale 0.04 --services N [--coordinator-cores 16]

This is 200 to 1,500 searchers and 30,000 searches/s, in simulated time. Each column is one run of seed 0, and takes 8 CPU minutes. The last two columns are a slightly later commit.
The ramp takes 4.8 s instead of 120 s, so 1,300 searchers join while the load rises. The hot services change at 10.8 s. Counts are for the plateau.

| | 40,000 indexes, direct | Relays | 4,000 indexes, direct | Relays | Relays, again | And 16 coordinator cores | Target |
|---|--:|--:|--:|--:|--:|--:|--:|
| Searchers' requests/s at shard 0 | 4,837 | 388 | 2,958 | 394 | 390 | 397 | |
| Failed searches, of about 342,000 | 3,650 | 0 | 0 | 0 | 0 | 0 | |
| Failed bulks, of about 1,650 | 338 | 0 | 0 | 0 | 0 | 23 | |
| p99 in ms, 0 to 5 s | 34 | 1,818 | 509 | 34 | 43 | 36 | |
| 5 to 10 s | Failures | 2,020 | 3,010 | 2,321 | 2,112 | 363 | |
| 10 to 15 s | Failures | 2,735 | 1,585 | 1,910 | 2,299 | 882 | |
| 15 to 17 s | 3,967 | 1,967 | 927 | 31 | 40 | 35 | |
| Searchers' calls per search, heartbeats included | 3.5 | 3.4 | 2.9 | 3.0 | 3.0 | 3.0 | |
| View checks per search | 1.03 | 1.01 | 0.66 | 0.67 | 0.67 | 0.65 | 1.5 |
| Fill bytes per line | 1,008 | **1,503** | 1,834 | **1,702** | **1,666** | **1,602** | 800 |

The p50 was 4 to 8 ms throughout. The 23 bulks were refused by backpressure in the first 5 s; the cause was not examined. The fill bytes miss their target, but at 4,000 lines/s
a segment has a few lines and is mostly footer, so this says little about 2 M lines/s.

## The wrong guess: the catalog did not set the p99

Relays removed the failures and left the p99 where it was. Most slow searches were those of the five hot indexes, waiting for replicas.

- **The coordinator saturates.** Each published table costs a response and a heartbeat per member: 7,300 heartbeats and 2,000 reports a second with 16 cores, while two cores manage 4,700 heartbeats.
  By the end of the ramp it had sent 220 MB. With two cores, one hot unit's next change of replicas came after 1.75 s. After the change of hot services, a unit
  above 300 searches/s reached four serving replicas in 0.45 to 1.3 s with two cores, and in 0.1 to 0.4 s with 16. Counts between 2 and 16 were not run.
- **The step at the change of hot services grows with the cluster.** About 4,000 searches/s arrive at once on one core, ten times the step at `tenth`. The p99 of that window was still 882 ms with 16 coordinator cores.

`heartbeat-relays.md` has the fix of the first. The candidates were to pass table updates down a tree of searchers, and to let a saturated replica redirect to nodes that follow from the unit's hash, without waiting for a table.
Letting the new replicas of a saturated unit serve at once was started and abandoned: the first 2.5 s of plans were the same, because the plans themselves were late.

## Remaining

- The request rate at shard 0 is bounded, but a batch still has one tag for each distinct expression in it, and each relay loads each entry once. With 40,000 indexes that owner sent 13 MB on the plateau,
  down from 29 MB, while the next indexer sent 3.6 MB.
- A searcher still asks a peer for each name that it has not seen, which is 0.3 calls per search.
- Checks of API keys do not use relays.
- The seeded fault runs have too few searchers to use relays. Two tests of the catalog cover the rate bound, currency after each kind of change, and the loss of the relays.
