# The audit of 0.6.0

A model that wrote none of the product recorded clients of c9a50773 while nodes, zones and stores failed, and ran checkers on the records.
No acknowledged write was lost, no answer was wrong, and no node crashed. Two rules failed. Further fixes followed, so the audit was [repeated](#the-repeat). [The audit of 0.5.0](audit-of-0-5.md) describes the rules.

## Promises and rules

The rules are in [the methods](../crates/dunlin-bench/README.md#faults) and the prefix, API, large-request and feature checks.
They cover P1 to P8, catalog changes, keys, retention, scrolls, ES|QL, async search, pipelines, stale results and recovery times.
A tester's independent checker compares answers with a prefix of each index's writes. The auditor added histograms by minute and relay faults.

## Runs

Each ran once, side by side on 14 cores of a virtual machine. The hypervisor took 27 to 36% of the CPU during the first three.

| Check, seed | Faults | Requests | Failed rules |
|---|--:|--:|---|
| Fault test on 8 cores, 601 | 21 in 708 s | 185,445 | `NoDeletedRead`: 9 reads |
| Features, with zones, 602 | 24 in 621 s | 157,131 | `RecoveryTarget`: `kill-indexer` 4.3 s, `pause-indexer` 5.5 s, `isolate-zone` 4.3 s |
| Prefix, API and large requests, 603 | 17 in 692 s | 180,741 | `RecoveryTarget`: `kill-indexer` 6.5 s; `slow-log-prefix` 3,660 failures |
| Independent: zones, TLS and keys, 606 | 33 | 37,327 | None |
| Independent: 210 searchers, 607 | 26 | 51,998 | None |
| Independent: three stores, 608 | 23 | 50,536 | None |
| Independent: 480,000 preloaded ids, 609 | 22 | 32,636 | None |
| Upgrades from five releases: each, 604; chained, 605 | 10 kills with an uncommitted log | 65,116 comparisons | None |

- **`NoGarbage`** passed in the first three runs, after 475, 1,052 and 1,104 idle seconds.
- **Three deleted data objects were read.** No client got an error from that, and the reader is unknown. The likeliest is a new replica: it copies a working set without a view lease, and that set keeps chunks for 300 s or more, against deletion after 330 s. That is unconfirmed.
- **A slow log prefix stopped a shard for 33 s, against T8.** The leader ejected its CPU-starved owner as slow. The successor sealed the stream at once, and then waited for that prefix.
  With a throttled owner this repeated in 4 of 6 runs, and in one run of 0.5.0. Either fault alone cost at most 1.1 s.
- **The other four misses** failed no request. Their 3 cores were 4 to 7% idle, which probably explains them. The run on 8 cores met every target.
- **Five scrolls or points in time got 404**, each after a zone was killed. That is allowed if both holders die, which was not confirmed. Their choice ignores zones.

Of 10,000 simulated seeds, with 7.6 million acknowledged writes, none broke a rule of safety. [One](bugs/slow-jobs-refuse-similar-searches.md) broke `Progress`.

## New finds in the last passes of testing

| Pass | Losses | Holes | Wrong answers | Hangs | Delays and others | Manual | Of those, regressions |
|---|--:|--:|--:|--:|--:|--:|--:|
| Three testers, on 84df67a0 | 2 | 1 | 3 | 0 | 5 | 1 | 3 |
| Their leads, the review of the manual, and CI | 0 | 2 | 0 | 1 | 1 | 0 | not determined |
| Four testers of the fixes | 3 | 1 | 3 | 1 | 6 | 2 | 13 |
| One tester of the second fixes | 1 | 0 | 2 | 0 | 0 | 1 | 3 |
| This audit and the seeds | 0 | 0 | 0 | 1 | 2 | 0 | not determined |
| Three further testers, on 46ae12c2, and CI | 3 | 0 | 10 | 0 | 2 | 4 | 3 |
| Four testers of their fixes | 3 | 1 | 6 | 0 | 8 | 0 | 17 |
| The repeated audit | 1 | 0 | 1 | 0 | 0 | 0 | 1 |
| A tester of its fix | 1 | 0 | 0 | 0 | 0 | 0 | 1 |

The two passes before had found 19 and 22. No pass has yet found nothing. The README lists what remains.

## Mechanisms reached

| Run | Counters |
|---|---|
| Features | 4,394 cell hits, 389 searches of runs, 63,741 segments excluded by directories, 3,084 searches of index sets, 590 exact stale views, 730 ES\|QL answers, 1,308 documents from pipelines |
| 210 searchers | 13,236 calls of the catalog's relays, which start at 193 searchers; 204,132 relayed heartbeats |
| All four independent runs | 2.3 million index states, 8,494 of them stale; 5,191 leased views; 4,164 histograms by minute |

## Not checked

- No counter shows whether those histograms used the stored counts by minute.
- The independent checker compared no index state in 422 timed-out or partial results.
- Three scenarios were not drawn: `pause-coordinator`, `cut-node-from-coordinators`, `cut-node-one-way`.
- Quotas, usage under faults, autoscaling, the command line, shippers, backups, damaged objects, stopped clocks, separate machines and Amazon S3.

## The repeat

Another model audited 4d6bf540 on 16 cores, beside CI. Afterwards the product changed only by the fix of its first find.

| Check, seed | Faults | Requests | Failed rules |
|---|--:|--:|---|
| Fault test, 713 | 16 | 124,209 | None; `NoGarbage` passed after 437 s |
| Fault test, 701, aborted before its final read | 15 | 123,642 | None that could be evaluated |
| Features, with zones, 702 | 24 | 153,658 | None; `NoGarbage` unfinished |
| Prefix, API and large requests, 703 | 15 | 122,646 | `RecoveryTarget`: `kill-indexer` 5.7 s and 136 failures, `pause-indexer` 4.5 s, `slow-indexer` 7 failures, `slow-log-prefix` 4,701; `NoGarbage` unfinished |
| Independent: zones, 210 searchers, three stores and preloaded ids, 706 to 709 | 88 | 156,353 | None |
| Exact model, 712 and 714 | 45 | 19,009 | Two answers of `_stats` |
| Deletions of indexes, 140 of them with 503, 710 | 16 | 9,439 | None |
| Updates under a conditional redaction, four runs | 72 | 19,729 bulks | 122 of 984 documents in the one run whose model did not allow for [the open hole](bugs/condition-reads-other-document-than-stored.md) |
| Upgrades from five releases: each, 704; chained, 705 | 10 kills with an uncommitted log | 65,116 comparisons | None |
| Simulator, 2,000 seeds | | 1.49 million acknowledged writes | None |

- **Finds.** An update after a `delete` through an alias [lost a value](bugs/update-loses-value-to-assumed-removal.md), which is fixed. [`_stats` can be old](bugs/deposed-indexer-reports-old-statistics.md).
- **The prefix run's three cores** were 1 to 6% idle, which probably explains its times. Its `slow-log-prefix` failures match the ejection above.
- **Not checked,** besides the list above: both overload scenarios. A limit on the disk ended four runs, and two were started again without those scenarios.
  `NoDeletedRead` passed, but without the calibration load of the run in which it had failed.
