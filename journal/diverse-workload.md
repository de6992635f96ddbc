# The surge's diverse workload

## Problem

The p99 of 44 ms came from a twelfth of an hour's lines, 16 templates, 64 hosts, 87 distinct common conditions and no search across services. A few caches could fit all of it.

## Design

The oracle stores no line, so every value must follow from a service's seed and a line's number, and cheaply.

| Need | Choice | Rejected |
|---|---|---|
| Zipf over up to a million values | `floor((n + 1)^u) - 1`, one `exp2` | A table per service, for 40,000 services |
| A trace in 3 to 20 services, in both directions | Cells of an epoch, owned in proportion to the line rate (`surge/traces.rs`) | A table of traces: 5 M an hour at `local` |
| A word in any field | The vocabulary is disjoint from every other field's tokens, so a word is a set of templates and routes | Rendering each line in the oracle |
| Grouping by whole messages or users | Count 64-bit keys, render only those that could be returned, and scan again for nested aggregations | Keys times buckets in memory |
| A sample of every class | A queue per class, served by least time spent | One queue, which one check of errors by service (up to 238 M lines) would block |

Whole messages are grouped only among warnings or errors. That is a judgement about users, and it keeps `local` below the limit of about 2.5 M distinct terms.

The oracle's tests used to share its `Condition` type. They now have a brute-force engine that reads only the request's JSON, so a wrong clause fails them too.

A wrong guess: that the audit is always exact. A failed or repeated bulk stays in doubt, so after a killed zone no search of all services was exact. A third of the audit's searches now end before the timeline's earliest line.

## dfd576cd on the new `local`

`dunlin-bench surge --profile local --time-scale 0.25` at e6bacf20, on 32 idle EPYC cores with 128 GB. Each run had 33,810 searches. A failure counts as infinitely slow. Latencies are in ms.

| | Run 1 | Run 2 | Run 3 | Target |
|---|--:|--:|--:|--:|
| **Searches up to 1 h: p99** | **7,579** | **4,473** | **2,100** | 100 |
| p50 | 9.7 | 4.5 | 5.2 | 20 |
| p99 of the plateau's last 10 s | 2,058 | 548 | 919 | |
| Wrong or stale answers | 0 | 0 | 0 | 0 |
| Timeouts; refusals with 429 | 196; 49 | 52; 116 | 22; 7 | 0 |
| Newest lines: p99 | 7,732 | 5,404 | 1,863 | 200 |
| Panels | 3,777 | 1,302 | 1,637 | 200 |
| Alerts | 901 | 84 | 112 | 200 |
| Id look-ups | 9,915 | 3,594 | 2,319 | 200 |
| Drill-down steps | failed | failed | 5,350 | 200 |
| Multi-day | 8,541 | 9,066 | 2,274 | 2,000 |
| Wide traces: p50; p99 | 4,009; failed | 1,355; failed | 910; 7,504 | p99 250 |
| Errors by service: p50; p99 | 2,462; failed | 761; failed | 458; failed | p99 1,000 |
| Acknowledgement: p99 | 368 | 354 | 350 | 400 |
| Acknowledged to searchable: p99 | 2,038 | 1,290 | 1,277 | 1,500 |
| Plateau CPU of 22 searchers; of 2 indexers, cores | 8.7; 1.9 | 6.3; 1.7 | 6.6; 1.9 | |
| Plateau fill from peers; owners; the store, bytes per ingested line | 3,056; 1,704; 1,855 | 2,501; 1,403; 1,094 | 2,347; 1,640; 940 | |
| Answers checked; fewest exact checks of a class | 8,014; 4 | 8,126; 4 | 8,150; 4 | |
| Generator: CPU in cores; p99 of the search send lag | 1.4; 3.7 | 1.4; 2.0 | 1.4; 2.7 | lag 25 |

The short timeline gives empty caches 15 s before the ramp, where the full one gives 60 s. So these figures are largely those of a cold start, and they vary 3.6-fold between runs.

One later run of 5a8864ff had no wrong answer in 7,344 checks, but 368 timeouts and 189 refusals, so its p99 is infinite; its p50 was 14.5 ms. It was not alternated with the runs above, and its
virtual CPUs waited 65 s for their host, against 2 to 9 s. So it neither shows nor excludes a regression.

## Where the slowest searches wait

These are the means of the slow log (over 150 ms), as the range of the three runs. Phases overlap, and `leaves` hides whatever another searcher waited for.

| Phase | Indexes | Logged | Total | View | Queue | CPU | Load | Leaves | Fetch |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Normal | 1 | 191-348 | 1,540-2,537 | 7-66 | 5-22 | 3-17 | **945-1,797** | 491-732 | 96-107 |
| Ramp | 1 | 813-2,192 | 1,339-2,035 | 2-75 | 58-170 | 8-23 | **470-956** | 200-484 | 168-761 |
| Ramp | over 50 | 39-42 | 3,387-9,562 | 13-207 | 70-1,307 | 52-113 | 735-3,427 | **2,828-4,453** | 107-282 |
| Plateau | 1 | 765-2,156 | 752-974 | 1-10 | 42-85 | 31-76 | **323-489** | 90-111 | 180-397 |
| Plateau | 2 to 50 | 142-409 | 591-920 | 1-14 | 0-5 | 1 | 91-201 | 215-325 | **313-555** |
| Plateau | over 50 | 77-95 | 775-2,936 | 8-25 | 10-93 | 29-40 | 113-537 | **599-2,155** | 143-556 |

They wait for bytes, not for CPU or views. On the plateau the tier is 30 to 40% busy and loads 325 to 440 MB/s, and loading and fetching are 70 to 90% of a slow search of one index. A fifth to over a quarter of those bytes
come from the store, none of whose requests was throttled. How many of them belong to the last hour, which the owners should hold, was not traced.

## The new disturbances

These runs only show that each disturbance takes effect and that its targets can be missed. Each is one run of dfd576cd on `smoke` with `--time-scale 0.3`, on five cores shared with other runs.

| Disturbance | Result |
|---|---|
| `zone-killed` | Nothing failed; the slowest request via other zones took 2.8 s. |
| `zone-cut-off` | 3.4 s, but the zone stayed ready for all 18 s, and 654 requests via it failed. |
| `zone-lossy` | 5.3 s, and 3 healthy nodes were removed. |
| `brownout` | 427 bulks and 425 repeated searches failed. |
| `sudden-surge`, 8 M lines, 170 searches/s | First-time searches were refused, a refusal took up to 6.9 s, and the signal was 0.8 to 1.8 times the need. |

Packets are dropped by nftables on input. The TCP proxies of `faults` can only hold bytes, which is no model of 30% loss.
