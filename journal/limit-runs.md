# Failover and the full size on separate machines

**Questions, written before the runs.**

1. With standbys that hold the ids, does a zone's loss at `tenth` fail no request through the other zones? One machine has neither the links' limit nor 720 M lines. Do wide searches survive the shard moves that follow?
2. Does the preload of `curlew` end without a cascade of takeovers, and what breaks next, with 1,500 searchers?
3. After the fixes that followed from the first run, what do `tenth` and its zone's loss show?

The machines are virtual, and each sends through a tunnel that uses its cores. The binaries had no link-time optimization. No run counts by the benchmark's rules.

## A zone's loss at `tenth`, on 2863c578

Hosts took 15 to 20% of the indexers' and stores' CPU on average, and the generators were saturated. No checked answer was wrong, and the audit covered 1,316 services.

| Figure | Target | Measured |
|---|--:|--:|
| A successor serves, after its takeover began | 4 s with the detection | 2.2 to 4.9 s; ids from the standby's disk took 0.05 to 1.5 s of that |
| Failed requests through the other zones | 0 | 27,085 |
| Searches failed for; bulks failed for | 0 | 110 s; 175 s |
| Indexer's peak resident MB | 2,048 | 3,606 |

- The ids no longer delay failover, and wide searches no longer hang.
- The four survivors could not build segments as fast as lines arrived, so 14,695 bulks got "too many bytes wait for the object store".
- The restarted indexers got their first shards only after 58 and 88 s, and quarantines moved shards between saturated survivors.

## `curlew`, on d0b9ab59

72 stores, 60 indexers, 36 generators, and 200 to 1,355 searchers: only 500 machines were available. Two searchers shared a machine of 3 cores and its link, and five added ones a machine of 5.

**The preload passed:** 7.8 billion lines, at 7 to 10 M a second, with no indexer removed. It had collapsed twice before. **The cold start then collapsed,** and the run was ended 2.5 minutes in.
By second 95, 449,000 searches and 307,000 bulks had failed. The 1,613 answers that were checked were right.

| Second | What happened |
|--:|---|
| 0 to 2 | 200 empty searchers read 5.3 GB/s from the stores, whose machines had a median of 82% of their CPU in use, and 98% at the 90th percentile. |
| 2 to 5 | Data prefixes missed the indexers' probes, so commits failed. 47 log streams were replaced for a slow prefix. |
| From 6 | The leader quarantined 52 of 60 indexers and 122 searchers for their store access, although the store was slow for all. Successors sealed 60 streams. |
| From 20 | About 2,900 takeover attempts timed out on the slow store. From second 70 the link of the store with `meta/` was congested too, and sent 20 MB/s. |

| Machines, seconds 0 to 60 | Computing | In the kernel | Taken by the host | Idle |
|---|--:|--:|--:|--:|
| Stores | 13% | 51% | 16% | 20% |
| Indexers | 21% | 28% | 6% | 45% |
| Searchers | 23% | 39% | 7% | 30% |

A search waited 2,306 ms for its view, 979 ms for bytes and 880 ms for leaves, and computed for 2 ms. No phase finished, so there is no tail to report.

**The limit.** The normal tier's caches hold 552 GB, which these stores deliver in 104 s. So on this hardware no design answers every search from empty caches, but none needs to fail a write. Two causes are ours:

- Searchers' reads have no limit that leaves the store's capacity to the log. These stores share their links among all prefixes, which one S3 bucket may not.
- A store that is slow for every node made the leader move shards, and each move needed that store.

[The second is addressed](bugs/saturated-stores-move-every-shard.md) by 19b7f4dc, which has not run at this size. The first is open: [its fix](read-congestion.md) was undone.

## `tenth` and its zone's loss, on 5a49e29f

One run each, side by side. Indexers had 5 cores and were pinned to 2. Hosts took about a tenth of the CPU. Each audit ended after 2,683 of 4,000 services, and the zone's figures lack the generator of the largest service. Of 91,257 checked answers none was wrong.

| | Target | a92478da or 2863c578 | 5a49e29f |
|---|--:|--:|--:|
| No fault: p99, ms; the limit is about 90, the links' p99.9 | 100 | 6,464 | 511 |
| Failed searches; failed bulks | 0; 0 | 5,840 of 750,922; 5,924 | 4,184 of 901,459; 0 |
| Zone's loss: failed requests through the other zones | 0 | 27,085, of six generators | 9,908, of five |
| Failed bulks in that run | 0 | 25,615 | 1,640 |
| Its shards were served after, s | 4 | 3.1 to 5.1 | up to 3.2 |

| Phase without a fault | Seconds | p99 of its windows, ms | Failed | Fills, MB/s | A search's mean wait, ms: leaves; bytes; views; a core or a gate |
|---|---|---|--:|--:|---|
| Empty caches | 0 to 60 | failed | 3,396 | 1,119 | 674; 473; 88; 33 |
| Scale-out | 60 to 120 | failed, falling to 191 | 400 | 2,197 | 83; 41; 13; 2 |
| The rest of the ramp | 120 to 180 | 132 to 270 | 0 | 559 | 9; 1; 4; 1 |
| Plateau | 210 to 265 | 116 to 173 | 0 | 366 | 10; 1; 2; 1 |
| The hot services change | 265 to 300 | 183 to 1,882 | 0 | 900 | 20; 1; 4; 12 |
| Scale-in | 355 to 415 | 343, rising to failed | 76 | 1,246 | 86; 34; 21; 9 |

The failures are those of searches of up to an hour. Half, 90% and the last of the searchers coordinated their last narrow search of over 1 s after 95, 110 and 110 s of the cold start, and 25, 40 and 150 s of the scale-out.
On the plateau, searchers' machines were 66% idle, and half of a leaf's wait was transit. The tail is the cold start, which lasts until second 110, the first seconds of a newly hot index, and the end of scale-in.
After the zone's loss, 7,830 searches failed in 50 s. Bulks failed from 35 s after it until 55 s after its return; that was not traced.

## Half of `tenth`, with congestion control

**Question, written before the run.** Do [the windows on store reads](read-congestion.md) help or harm a cold start and a scale-out on separate machines, where a searcher's own link and CPU also make reads late?
And where does the time go in that design? The remaining budget allows half of `tenth`, with the same load per node.

One run of ae83dcce, with 3 indexers, 10 to 75 searchers, 396 M lines and 1,500 searches a second on the plateau. The windows were undone afterwards, for other reasons.
The run does not count: the searchers' machines were released before the audit, by mistake. Of 47,355 checked answers none was wrong.

| | Target | `tenth`, 5a49e29f | Half of it, ae83dcce |
|---|--:|--:|--:|
| p99; p50, ms. The links' p99.9 was about 90 and 70. | 100; 20 | 511; 22.5 | 445; 16.2 |
| Failed searches; of those, from empty caches | 0 | 0.46%; 0.40% | 0.40%; 0.26% |
| Failed bulks; acknowledgement p99, ms | 0; 400 | 0; 1,497 | 0; 1,809 |

| Phase | Seconds | p99 of its windows, ms | Failed in those windows | Fills, MB/s | A search's mean wait, ms: leaves; bytes; views; a core | Searchers' machines idle |
|---|---|---|--:|--:|---|--:|
| Empty caches | 0 to 60 | failed | 1,057 | 487 | 514; 290; 72; 18 | 46% |
| Scale-out | 60 to 120 | failed, falling to 761 | 366 | 907 | 78; 19; 19; 4 | 74% |
| The rest of the ramp | 120 to 180 | 268 to 784 | 197 | 317 | 19; 2; 7; 1 | 76% |
| Plateau | 210 to 265 | 108 to 537 | 0 | 116 | 9; 4; 10; 1 | 75% |
| The hot services change | 265 to 300 | 106 to 276 | 0 | 221 | 8; 1; 4; 1 | 75% |
| Late plateau | 300 to 355 | 81 to 144 | 0 | 90 | 6; 1; 2; 0 | 75% |
| Scale-in | 355 to 415 | 118, rising to 2,185 | 2 | 504 | 25; 20; 17; 2 | 57% of the first ten |

Half, 90% and the last of the first searchers coordinated their last narrow search of over 1 s after 80, 155 and 155 s. The tail was one searcher, whose machine was about 90% busy until second 180, against a median of 20 to 50%.
Wide searches need every searcher, and 352 of 2,085 failed. On the plateau, hosts took 23% of the indexers' CPU; 12 shards moved without a fault, and acknowledgements and views were slow meanwhile.

So the windows did not end the failures from empty caches, and one run at another size cannot show a smaller gain.
