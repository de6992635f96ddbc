# Full hours on separate machines

## Questions that one machine cannot answer

`local` shares memory bandwidth and has no network, its hottest index has a thirtieth of the lines per second of `hot-index`, and it ends at 22 searcher cores.

1. `hot-index`: with 220 M lines in one index, and 8-core searchers that grow from 5 to 38, do fan-out, new replicas and fills meet their targets over links of about 125 MB/s?
2. `tenth`: the same for 720 M lines in 4,000 indexes, on 20 to 150 one-core searchers. Wide searches cross every link there.

The machines are virtual and unequal, and their traffic passes through a tunnel that uses their cores. As at `local`, indexers preload on all cores of their machine and are then
pinned to 2, and the blob services restart with the `cloud` profile. The scripts were rehearsed with `smoke` on one machine.

## `hot-index` at 2b1a5af3: a collapse

8 store machines of 3 cores, 10 indexers, 8 generators, and searchers with 8 cores and a memory cache of 4,255 MB, so that the first five hold exactly the last hour. One run, ended at 270 s.

| Period | Offered searches/s | Answered | Bytes that searches missed |
|---|--:|--:|--:|
| Normal, 5 searchers | 574 | 0.6 | 1.1 GB/s |
| Plateau, 38 searchers | 4,300 | 25 | 2.0 GB/s, and 0.35 GB/s of warming |

No bulk failed, and none of the few checked answers was wrong. The causes:

| Cause | Evidence |
|---|---|
| **Three copies of the searched columns.** Each of six shards had 37 M rows in one unit, with two replicas, and the homes held a third copy. | Derived caches left 2.7 GB of each cache to chunks. Every link was full of fills from the first second, and more searchers repeated the same layout. |
| **Heavy searches escaped the root's bound.** One count by user demoted all `terms` of its tenant, and a heavy search took every view itself. | 8,700 heavy requests a second, and 2,000 in progress on one searcher. Leaves refused after the others had worked. |
| **The index had 48 shards,** where 19 suffice. A shard's 15 s average stayed above the threshold for 40 s after the preload, and the index grew every 10 s meanwhile. | 42 shards had under 1.1 M rows. 57,000 shard calls a second. |

During the preload, at 0.7 to 1.3 M lines/s, four indexers were removed as silent and three were quarantined as slow. Their hosts took up to 2.5 of their cores, and their links were near the limit. We did not separate the two.

### One machine

The collapse needs no network. An eighth of the size shows it: 27.5 M lines on six shards, five one-core searchers with 532 MB each, and no scale-out, on a busy machine. One run each.

| | 8c4ceb5b | One copy, and heavy searches by shard |
|---|--:|--:|
| At 25 searches/s: failed in the first 25 s | 356 | 0 |
| At 187 searches/s: answered a second | 25 | 111 |
| Bytes that searches missed then, MB/s | 649 | 197 |

| Change | Cost |
|---|---|
| An index's shard units hold at most a row per 1,024 bytes of the tier's caches. Older rows are searched on their home, and no longer on a further slot. A home's period grows with the cores. | A call per home in range. At `local` the limit binds only before scale-out, on indexes with several shards. |
| Heavy searches run shard by shard, under the root's bound. | |
| A large result demotes only its field, up to eight fields. | Other tenants can meet nine long steps in 30 s instead of one. |
| An index is hot only if a 2 s average of its rows with generated ids is above the threshold too. | |

Rejected without a run: letting the coordinator publish a unit size from the working sets. Those forget a chunk after 5 minutes, so the loop would be slower than an incident.
Also rejected: one replica for a large unit. Six units of 2.2 GB do not pack into five caches of 2.7 GB.

The next run asks whether the one copy holds where a fill costs time on a link, and what a search then costs at eight times these rows.

## `hot-index` at 3ff98d08: still a collapse

The same machines, one run, ended at 270 s. The index had 21 shards. It answered 5 of 574 searches a second before the surge, and 182 of 4,300 on the plateau. So the gain on one machine did not carry over.

- Roots started about 1,620 searches a second, and a leaf refused 89% of them after the other leaves had worked.
- A refused call fell back to a searcher without the bytes, so searches still missed 1.4 GB/s.
- A started search cost at least 133 ms of CPU. The tier has 70 ms for each.

Refused calls now go only to warm replicas, and the root's bound follows refusals. Neither has run on separate machines. On one machine the difference is within the noise: 130 and 138 answers a second.

## `hot-index` with cost gates

One machine has no links to saturate, and its 28 M rows fill too few homes. So only separate machines can tell whether, with admission by cost at the roots and smaller homes,
the caches of five searchers stop missing, goodput holds on the plateau, and what each class then costs at 220 M rows.

A second run asked the same of a full-size index cache, and a third of homes by sequence number and a working saturation signal. The last answered 229 of 574 and 2,015 of 4,300 searches a second.
[cost-gates.md](cost-gates.md) has all three.

## `tenth` at 4712cad3

One run with 760 M lines: 8 store machines of 3 cores, 6 indexers, 6 generators, and 38 machines of 5 cores with four searchers each. The preload took 615 s.

| Figure | Measured |
|---|--:|
| Searches of up to 1 h: p99; p50 | 5,736; 29.7 ms |
| p99 of the plateau's steady windows | 320 to 700 ms |
| Failed searches, of 901,459; of those, from empty caches | 9,994; 4,795 |
| Failed bulks; acknowledgement p99 | 61; 1,589 ms |
| Wrong answers, of 48,885 checked | 0 |
| Fill bytes per line | 8,071 |
| Searcher CPU on the plateau | 86.5 cores |

Searches failed in the three periods in which bytes move between caches: the start, the change of the busiest services, and scale-in. The tier used under two thirds of its cores, so fills are the next bottleneck to examine.

## `tenth` with a link for each searcher

Four searchers shared each link of about 125 MB/s above, so the first 20 needed at least 100 s to load the hour. Two questions remain that one machine cannot answer:
whether the smaller fills meet the targets if each searcher has its own machine, and whether two zones carry the peak when the third is killed.

### A zone is killed, at 0f535586

One run: 150 machines of 2 cores with one searcher each, and three coordinators. Every third node of each role, with the leader, was killed at 216 s and restarted at 276 s.

| Figure | Target | Measured |
|---|--:|--:|
| Wrong answers and lost lines, with 53,784 answers checked | 0 | 0 |
| Healthy nodes removed | 0 | 0 |
| From the kill to a new leader; to the 16 shards' new owners | | 0.4; 2.9 to 3.8 s |
| Failed requests through the other zones | 0 | 22,874 |
| Failed bulks, all within 45 s of the kill | 0 | 7,450 |
| Throttled store requests | 0.1% | 2.3% |

Detection and takeover met their limit, but writes did not. The successors loaded the hashes of client ids for 9 to 13 s, and the one that took seven shards, with over 54 M ids, for 35 to 42 s.
That is [a known issue](bugs/client-ids-delay-failover.md) at five times its size. That indexer got over twice as many shards as each of the others. Searches failed for about 70 s,
by timeouts and 429s. We did not separate the waits for views from those for the lost caches.

### No fault, at 70da8fa4

The same machines, one run. [The manual](../docs/performance.md#on-separate-machines) has its figures. The code and the machines both differ from those of 4712cad3, so we cannot say what each gained.

| | 4712cad3, four searchers to a link | 70da8fa4, one |
|---|--:|--:|
| Searches of up to 1 h: p99; p50, ms | 5,736; 29.7 | 761; 19.7 |
| Failed searches; of those, from empty caches | 9,994; 4,795 | 2,164; 1,946 |
| Failed searches when the busiest services change; in scale-in | 1,757; 916 | 0; 11 |
| Failed bulks | 61 | 0 |
| Fill bytes per line | 8,071 | 5,390 |
| Searcher CPU on the plateau, cores | 86.5 | 49.7 |

The guess that shared links caused the slow start was mostly wrong: with four times the bandwidth, searches from empty caches still failed for 50 s. Quiet windows have a p99 of 200 to 330 ms
with a third of the cores busy, so neither CPU nor fills alone explain the miss. `curlew` did not run, since `tenth` and `hot-index` miss their targets.
