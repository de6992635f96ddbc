# Searches with every cache empty

## The problem

Shape b took 807 ms against a target of 700, and shape c 490 against 460. A 30-day search of 100 M lines had never been run, and took 9 to 12 s.

A read sent twice takes the lesser of two latencies from 50 to 300 ms, and a round takes the slowest of its reads. The median round is 165 ms with 2 reads,
200 with 4 and 260 with 30. Three rounds of many reads cannot have a median of much under 700 ms, so either a round or its width had to go.

## Small searches

3 M lines, a new searcher process for each sample, and an indexer without caches. One binary had a switch for each change; two alternated sets of 8 samples.

| Change | Shape | Off: median (worst) | On |
|---|---|--:|--:|
| The second round also reads the groups that are likely to have the hits | b | 676 (832) | 515 (742) |
| Each segment of a look-up takes its two rounds without waiting for the others | c | 510 (569) | 379 (527) |

The likely groups are those of the newest 400 rows per hit, at most 65,536, across all of a node's segments. The guess is cheap when it is wrong: a filter so rare
that the hits lie further back usually has some in these groups too. It is not made for the last hour, whose bytes come from peers within milliseconds.

A look-up reads two chunks of every segment, and goes on in only one. It used to wait for the slowest of them all. Past 32 segments it still does, because
a request per segment would cost peers more than the wait.

**The benchmark flattered the first result.** Its restarted indexer merged segments and kept the output in its cache, so some look-ups took one round and 121 ms.
It now restarts without caches.

## Large scans

The first run read 0.9 to 1.4 GB, or 12 bytes per line, in rounds of 48 MB. Three causes:

| Cause | Bytes per line, estimated | Change |
|---|--:|---|
| Every segment named its timestamps and sequence numbers before any hit was known | 6 | Outside the likely groups they are named only once the filter has run. |
| Postings were read beside the codes that they replace | 2.4 | They are used only if they are in memory. |
| Each round waited for its slowest read, and one in 100 stalls | | Batches of 4 MB run to their end independently, 48 MB per core at a time. |

A search switches to this when it lacks over 48 MB of old segments. The three changes went in together and were not timed apart. One searcher with 4 cores, a load average of 70 to 170:

| | Samples | Latency, s | MB read | Repeated at once, ms |
|---|--:|---|---|---|
| Before | 4 | 9.0 to 12.0 | 880 to 1,370 | 30 to 218 |
| After | 8 | 1.3 to 3.9, median 2.5 | 370 to 700 | 85 to 169 |

The switch was first at 48 MB per core. Four searchers then each stayed below it and read 930 MB together, so it is now 48 MB whatever the cores.

A second run with that change, at a load average of 120 to 160, **missed the target of 2 s**. No request was throttled.

| Searchers of 4 cores | Cold: median (worst) of 8, s | MB read, median | Repeated at once, ms |
|---|--:|--:|--:|
| 1 | 2.8 (5.4) | 487 | 145 |
| 4 | 1.8 (3.1) | 655 | 1,094 |

The floor for one searcher is about 1.4 s: a round for the footers, two to three windows of 192 MB at 0.33 s each, and a hedged stall in the last. The best samples
reach it (1.3 and 1.5 s). The blob service shared its cores with compilers, and the run has not been repeated on an idle machine.

Two things are unexplained. Four searchers read 1.1 to 1.3 GB for the filter on a host and a duration, twice what one reads. And their repeated search waits for the store
again; it probably loads the postings that the first left out, which are then under 48 MB per node.

## Four searchers on an idle machine

`dunlin-bench scale history --indexer-cores 24 --searcher-counts 4` on an idle 32-core AMD EPYC virtual machine. Each run loaded once, and a temporary switch alternated the
variants between samples, which started 7 s (first run) or 5 s (second) after their searchers.

| Run | Variant | Samples | Median (worst), s | MB read |
|---|---|--:|--:|--:|
| Before assigned replicas | Unchanged | 8 | 1.36 (2.13) | 285 to 764 |
| | Batches wait for the newest one before they read hit columns | 8 | 1.61 (2.59) | 297 to 561 |
| | The same, with twice the bytes in flight | 8 | 1.58 (1.96) | 290 to 542 |
| With searches by shard and the first fill budget | Unchanged | 12 | 2.49 (2.86) | 756 to 1,031 |
| | Small old reads sent twice | 11 | 2.51 (2.80) | 645 to 1,073 |
| | The same, with no limit on the store's hedges | 11 | 2.43 (3.14) | 792 to 1,131 |

Much of the earlier 3.1 s was the busy machine. There are four dependent rounds: footers (0.3 to 0.7 s, for under 1 MB), columns (0.6 to 1.2 s, 56 to 216 MB per node), hit columns
for a rare filter (up to 0.5 s) and the fetch (0.3 s). A search sends 1,800 to 5,600 GETs, so each wide round contains a stall.

The extra bytes of the filter on a host and a duration are hit columns: all batches run at once, so none is ruled out by newer hits. Waiting for the newest batch saved a fifth
of the bytes and no time. It is in the commit "Let the batches of a large scan wait for the newest hits", and was removed.

**The second run found a regression.** Each of about seven shards sent its own request to each node. Every request lacked under 48 MB, so none read as a large scan, and
seven concurrent requests made the node count as busy for its fill budget. The shards of an index now share the 48 MB, and only requests for recent segments make a node busy.
That recovered only part of the bytes. A debug build with half the lines on two searchers, at a load average of 110, took 1.5 to 2.1 s in four samples and read 137 to 267 MB per
node, against 71 to 191 in the first run and 189 to 258 in the second. The probable remainder is that each shard's request reads its own likely hits, and is not ruled out by
the other shards' hits. The full size has not been measured again.

## Multi-day searches on busy nodes

The baseline sent every round of up to 24 reads twice. The allowance that replaced this is also charged for loads from owners, so a busy node duplicated nothing, and a
read's p99 went from 277 to 394 ms (`store-hedging.md`). That is the likely cause of the 26% by which d45b8ef is slower on new nodes. Restoring the old rule in the load
simulation lowered the multi-day p99 only from 585 and 624 ms to 527 and 591, for twice the GETs, so it may not be the whole cause.

Old reads of under 256 KiB now have a reserve in the hedge budget, and are charged by their bytes. `fill-budget.md` has the figures. It has not been compared with the baseline.

## Not built

A copy of the dictionary in the postings section would let a rare condition leave the codes unread: about 2.5 bytes per line instead of 4, and a further round for a frequent one.

## Stalls that were not hedged

Old segments are no longer searched by shard, so the division of the 48 MB among shards was removed. Four searchers then took 1.86 s in the median and 2.41 s at worst, with 4 of 12 samples over 2 s.

A trace of every store read, on one searcher with a quarter of the lines, showed two modes: 0.9 s, or 1.6 s when reads took 1.2 s. In over half of the samples some stall got no hedge.

| Guess | Change | Result |
|---|---|---|
| A hedge stalls too, which it should in a third of searches | Send an old read's first hedge twice, from the same budget | No visible gain alone: 1.70 s against 1.28 (medians of 7, on a noisy host) |
| The round for hit columns is wide | Batches wait for the newest one again | None alone either: 1.26 s. That round shrank only in some traces. |
| Reads that are 50 ms late take the 10 hedges of a prefix | Release 80% of the budget gradually, between one and two hedge delays | In virtual time, with the first change, 2 of 100 rounds stalled instead of 75. Real processes showed no gain. |
| Duplicates of the scan leave none for the fetch | Only the newest batch duplicates | 30 duplicates per node instead of about 140, and about 15 MB fewer |
| The listen queue overflows | None | Wrong: its length is 4,096 |
| **The hedge delay follows the fastest responses** | A scan uses the highest delay of the last one to two seconds | See below |

The last was the cause, and only a log of each hedge decision found it. The delay is recomputed after 32 responses, and the first 32 of a burst of 450 are its fastest. It fell to 135 ms, the reads that
started just then were all hedged, and the budget was empty when the stalls came due.

With all changes (d95129d), 24 samples took 1.22 s in the median and **2.19 s at worst**; two were over 2 s. Both are the filter on a host and a duration, which has four dependent rounds and takes 1.66 to 2.19 s.
The other three filters took at most 1.88 s. That host was quieter than the earlier ones. The first two changes have not been measured alone since the cause was fixed.
Reading the rows of the known hits together with their hit columns would remove the fourth round.
