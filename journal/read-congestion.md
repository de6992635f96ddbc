# Congestion control for searchers' reads

**This design was built in ae83dcce and undone.** The last section says why.

## Problem

[Cold searchers saturated the stores](bugs/cold-searchers-starve-the-log.md) at the full size. A store with full links or CPUs sends no 503, so nothing limited the reads, and the log's responses waited in the same queues.

## Design

`read_window.rs` in `dunlin-store` keeps a window of bytes in flight for each data prefix. With over 12 stores it keeps one for each store too. Only searchers' reads use them, in the order of their priority.

| Rule | Why |
|---|---|
| A window starts at 2 MB per core, and doubles in each round trip that fills it. Scans of old data are exempt unless there was congestion lately. | An idle store must not become slower. |
| A read is late after 450 ms, and again after each further 450. Once an eighth are late, each round of late reads halves the window. | The store's 1% of stalls must not count, and a long queue must count before its reads end. |
| A window that is smaller than a read delays the next one, by up to 3 s. | One read per prefix from each of 1,500 searchers already queues 0.7 s, by arithmetic. |
| During congestion no read is duplicated, and the first hedge follows after 7 s. | Hedges of supposedly lost connections were a third to a half of the requests. |
| A latency that is steady for 5 s and three round trips becomes the base. | A store that is 3 s slower has no queue to drain. |
| A late read leaves the store's window if its prefix is the outlier, and the reverse. | Otherwise one slow prefix fills every store's window. |

## In virtual time

`cargo test -p dunlin-store --test congestion -- --nocapture`. Each searcher always requests 32 MB, and a link queues 256 KiB of each response. The queue is the longest on any link. The first two rows are from while the constants differed slightly.

| | No window | With it |
|---|--:|--:|
| 20 searchers, one link of 75 MB/s, from second 20 or 30: queue, s; MB/s | 6.2; 34 | 1.3; 74 |
| 50 searchers, 18 uneven links, seconds 20 to 50: queue, s | 13 | 0.5 |
| An idle store, one searcher: MB/s in the first second; later | 165; 183 | 151; 183 |
| 3 s more latency: MB/s in the first 20 s; later | 10.1; 10.1 | 6.4; 9.8 |
| One prefix answers after 20 s: the others' MB/s | 161 | 161 |

## On one machine

`run_surge_namespaces.py --time-scale 0.25 --preload-lines 24000000 --line-rate 6500 --read-limit 5500 --searcher-count 8 --surge-searcher-count 12 --store-link-megabytes 40 --store-queue-millis 2000`,
on 8 cores of a busy machine whose host took 11 to 30% of the CPU. One run each, so small differences mean nothing. No checked answer was wrong.

| | Failed bulks, of 8,280 | Acknowledgement p99, ms | Failed searches, of 28,173 | Of those, from empty caches |
|---|--:|--:|--:|--:|
| Before | 5,719 | failed | 957 | 104 |
| Windows from 64 KB, and hedges after 3 s | 0 | 6,029 | 263 | 69 |
| **From 16 KB, and hedges after 7 s** | 0 | 4,608 | 549 | 62 |
| Also a first window of 1 MB, and neither neighbors nor warming during congestion | 0 | 2,018 | 661 | 39 |
| Only no neighbors | 0 | 3,891 | 3,103 | 53 |
| Only no warming | 228 | failed | 3,691 | 70 |

The last four ran in pairs on the same cores, and the last pair beside compilers: its searchers lacked CPU, and the last run lost an indexer as silent. So **the two ways of reading fewer unneeded bytes have no established gain**, and were not kept.
Leaving out the neighbors cut the cold start's warming from 16 to 10 MB/s. The smaller first window helps the log, but delays more searches on an idle store.

With an unlimited link, a brownout of 18 s failed no bulk and no search, before or after. The first 10 s from empty caches had a p99 of 1,573 ms before and 2,343 after, among 302 searches.

A searcher's own lack of CPU or bandwidth makes its reads late too. In a pair with an unlimited store link, searchers' links of 20 MB/s and cores that tests also used, both versions failed most searches: 36,907 before and 34,359 after,
and 3,130 and 324 bulks. The first 15 s read 33 MB/s from the store before and **only 13 after**, yet answered more searches. A mild lack of CPU was not measured.

## What failed

- **Ending a read's claim on the window after 1.8 s** added reads just when the queue was longest.
- **Taking any three late reads for added latency.** Among thousands of windows that happened all the time, and each reset caused a burst that made the next. The latency must now be steady within 300 ms.
- **Windows by prefix alone** let one slow store of 24 queue 30 s, against 1.3. **With those by store, but without the last rule,** one slow prefix cut the others from 161 to 16 MB/s.
- **A pause of three times a read's lateness** halved the queue of 1,355 searchers, but left a store with 3 s more latency 8 of its 20 MB/s after 50 s.
- The time of the body alone would tell a queue from latency, but a read that fits in one TCP window has none. It was not built.

## Limits

- The first windows are not shared. 20 searchers that start together queue 4 s on a link of 75 MB/s, and acknowledgements take seconds meanwhile.
- The model of 1,355 searchers that all keep asking for more kept 8 to 13 s on the slowest of 72 links. With 15 MB/s for 24 searchers, the one machine still failed 6,447 bulks, against 7,802, and 5,998 searches, against 20,342. Both had the windows from 64 KB.
- A store whose latencies straddle 450 ms delivers a quarter to a half of what it could. A read that waits 15 s for its window fails with 429.
- The windows by store ran only in virtual time.

## Why it was undone

An independent model compared uncached searches on one searcher, behind a proxy that had no shared limit, and so no queue to drain. Both versions ran at once, on the same cores.

| Slowest search, s | Pairs | Without | With |
|---|--:|--:|--:|
| A repeated scan at 8 MB/s per connection; other indexes' small searches | 3 | 3.1; 0.7 | 17; 14 |
| The same at 25 MB/s, with 200 ms more latency | 2 | 2.7; 1.1 | 9.2; 5.3 |
| Sent after a hang or an outage of 6 to 12 s had ended | 5 | 0.3 to 1.6 | 6 to 7 |
| While 10 to 15% of reads stall | 2 | 1.4 to 3.3 | 8 |

The wrong guess was that a late read means a queue. A large read on a slow connection is late at any window, and so is a stalled one, which only the deferred hedge would have ended.
The last two rows have plausible fixes, and the first two have no small one. They take only plain use of a store like S3, whereas the old bug needs stores that share a link among prefixes, and by the model above the windows would not have ended it at the full size.
[Half of `tenth`](limit-runs.md#half-of-tenth-with-congestion-control) ran with them, and still failed searches from empty caches.

A next attempt should take its signal from what must be protected: the leader knows when many indexers' log uploads are late, and could give searchers a shared budget only then.

With the windows (ddebaaa9), `local` at a quarter of its length had a p99 of 224, 191 and 195 ms, against 361, 166 and 112 for 0.5.0 in alternating runs. Wide traces had 3,629, 4,385 and 4,049 ms against 5,623, 1,704 and 1,215. No answer was wrong.
