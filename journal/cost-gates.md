# Admission by cost, and what a full hour of one index needs

## Problem

`hot-index` answered 5 of 574 and 182 of 4,300 searches a second ([runs](full-hour-runs.md)). Its metrics, and a listing of one searcher's tasks and indexes, showed six causes.

| Cause | Evidence | Change |
|---|---|---|
| A leaf's admission groups searches by their estimate, and one scan raises the cost of its whole group. So leaves refused what roots had bounded. | 89% of started searches were refused. | A bounded search is refused only behind a queue of 1 s. |
| The root counted calls, whose cost differs a hundredfold, and searches of over an hour bypassed it. | 5% of searches cover all rows. | All searches of a many-shard index pass one of three gates, by the measured cost of their class. |
| A refused leaf of a search over days fell back to a cold searcher. | Two of five searchers read 6 to 7 GB, and served 3. | The refusal is final. |
| A home's period of time assumed that a segment's span is its share of the hour. Late lines make it 5 to 10 times that. | By calculation, homes of up to 1.8 GB in caches of 3.1 GB. | A dense segment's home follows its sequence numbers. |
| Segments' own indexes filled the index cache before their runs had any, and a full cache evicted nothing. | 1.2 runs and 563 segments per search. | Members of runs, then projections, then the oldest rows lose their indexes. Builds run at the searches' priority while those queue. |
| A merge is final at 32,768 rows, but a run needed segments of 4 MiB. | At 3,700 lines/s per shard, most live segments had 3.3 to 4.0 MiB. | Either size suffices. |

Warming also counts only the memory that searched chunks leave. Its gain was not measured by itself.

## The gates

A class is a priority, a magnitude of the time range, and whether the search has aggregations or a field pattern. Its cost is the CPU time of all its leaves.
Each gate admits 0.26 s of that per core. The cost counts only while over half of the index's searches wait 100 ms for cores, or are refused by a replica. Otherwise searches wait for views or bytes, and a bound only idles the tier.

At first the cost included loaded bytes at 70 MB/s, and counted while any peer was late and any searcher used half of its cores. At 30% of `curlew` the gates then refused 1,300 searches a second while the median searcher used 45% of its core.
From the code, there were three causes:

- In a large tier, some peer is always late and some searcher is always busy.
- A load counted once for each search that waited for it.
- Replicas' refusals lowered the bound to one search per root, and only answers raised it, by 1% each. A root with three searches a second needed up to two minutes. The bound now also doubles each second while searches do not wait for cores.

| One run each, on a busy machine | 5e830a66 | These gates, and [small shard units](unit-sizes.md) |
|---|--:|--:|
| `hot-index` at an eighth, with 24 searchers on 6 saturated cores: failed searches; timeouts among them | 22,065; 2,712 | 10,827; 169 |
| Its answers a second on the late plateau, of 300 | 150 | 232 |
| Its failed searches in the last 10 s of scale-in | 80 | 0 |
| `long_searches_collapse_under_overload.py` on 2 cores: goodput as a share of capacity; timeouts | 49%; 37 | 65%; 0 |

That last test still fails at times: a later build with these gates had a goodput of 79%, and 37 timeouts.
The gates' gain by itself was not measured. A unit test shows a root with three searches a second restoring its bound within 5 s.

## Three runs on separate machines

The machines of `full-hour-runs.md`, one run each, in builds without link-time optimization, ended at 235 to 275 s. Their hosts took up to 59% of some searchers' cores. No checked answer was wrong.
Each run had several changes, so none has a gain by itself.

| | Before | 1 | 2 | 3 (kept) |
|---|--:|--:|--:|--:|
| The cost counts | | while requests queue or loads are slow | never, by a bug | as above |
| The index cache | evicts nothing | yields to searched chunks | has its full size | the same |
| A home's period | time | time and sequence | the same: 216 to 243 slots | sequence: 71 to 80 slots |
| 5 searchers: answered of 574 a second | 5 | 47 | 174 | 229 |
| Missed by searches, MB/s | 1,207 | 111 | 767 | 700 |
| Cores in use, of 40 | 23 | 6 | 24 | 19 |
| 38 searchers: answered of 4,300 a second | 182 | 1,113 | 1,353 | 2,015 |
| Of the started searches | 11% | 99% | 96% | 98% |
| CPU per answer, ms | 1,000 | 125 | 123 | 94 |
| Shard and leaf calls per answer | 312 | 67 | 88 | 52 |
| Missed by searches, MB/s | 1,423 | 60 | 164 | 78 |

Run 2 added its searchers 65 s late, and its plateau figures cover 15 s. In run 3 the searchers' machines were about 21% idle, and their tunnels and kernels took another 20%.

CPU on the plateau of run 3, from a sample of one search in eight. It is the time in slots, which includes what hosts took. Shares are of the answered mix, in which panels are refused first.

| Class | Share of answers, % | ms each | Segments executed | Share of CPU, % |
|---|--:|--:|--:|--:|
| Newest lines, up to 18 minutes | 33 | 81 | 749 | 23 |
| Newest lines, up to an hour | 10 | 318 | 1,712 | 29 |
| Multi-day | 6 | 352 | 1,543 | 17 |
| Look-ups of an id | 13 | 72 | 2,703 | 8 |
| A word in any field, over an hour | 0.6 | 1,560 | 2,100 | 8 |
| Repeated alerts | 21 | 17 to 22 | 340 | 3 |
| Repeated panels | 6 | 40 to 183 | 300 to 560 | 4 |
| First aggregations | 1 | 320 to 650 | 950 to 1,900 | 4 |

Its hottest function, with 7% of one searcher's samples, looked codes up in a bitmap. An excluded value is now tested as a range. On one busy machine, with 28 M rows, a count of a level without one pod then cost
6.25, 4.5 and 4.5 ms, against 9.2, 5.2 and 5.2 in alternation. The first pair included builds.

## With these gates, at 9b7ab110

One run on separate machines answered 1,745 of 4,300 searches a second on the plateau, at 82 ms of CPU and 39 calls each, and **0.7 of 574 before the surge**. Both are worse than run 3 above; hosts took 15% of the added searchers' CPU.

- The five cold searchers had each loaded 5.6 GB after a minute, and were evicting. The planner gave every busy slot two replicas, whatever the caches held. Loaded bytes no longer count as cost, which may have added to that.
- Nearly all searchers were 30% idle while requests queued ([admission.md](admission.md)), and hedges repeated 1.8 calls per answer ([unit-sizes.md](unit-sizes.md)).

The second replicas, the idle cores and the hedges were changed afterwards.

## What failed

- **Letting the index cache yield to searched chunks.** A missed byte costs more than an index byte saves, but the chunks did not fit even then. The runs' indexes fell from 900 MB to 90, and an hour's newest lines cost 743 ms instead of 272.
- **Slow loads as a sign of congestion.** Nearly every search of a cold tier waits for the store, so the gates held five searchers at 6 of 40 cores, and the caches warmed slowly.
- **A period of both time and sequence numbers, each rounded from the segment's density.** Neighbours rounded differently, which tripled the slots and the calls.
- **Reading loads from `Topology::searchers`.** That list is cached until members change, so every load was 0.
- **One machine** showed the causes of CPU, but none of these four.
- **No hedges while a gate refuses.** Run 3 hedged one call in 17, probably the costly ones. On one busy machine, which rarely refused, an answer cost 20.7 to 23.6 ms without them and 21.1 to 24.9 with. It was not kept.

## What remains

| Limit | Evidence |
|---|---|
| Five searchers cannot hold the searched bytes. | Searches read about 64 of a row's 80 bytes, or 17 GB with the shard units' copies. Derived data leaves 15.5 GB, and the fullest searcher had twice the bytes of the emptiest. |
| A look-up loads whole chunks for a few rows. | 7.9 MB per look-up, and 230 MB/s for fetches, on five searchers. That is about half of all misses. |
| The index grew to 32 shards, each with about ten fresh or late segments. | A count over a minute costs 17 ms. A growth by half follows one hot shard. |
| The runs' indexes do not fit either. | An hour's newest lines still execute over half of the segments. |
| A look-up probes every segment's filter. | 27 µs for each of 2,700 segments. |

The `--sparse` mix did not gain. With 20 M rows and 4 searcher cores, both clusters at once, it cost 2.84 ms against 2.98 before. With 36 M rows it cost 4.14 and 4.37 ms against 3.67 and 3.13, but there only the older
build had link-time optimization. 144 M rows were not run again.
