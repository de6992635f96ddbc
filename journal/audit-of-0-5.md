# The audit of 0.5.0

A model that wrote none of the product listed the promises, recorded clients while nodes, zones and the store failed, and checked each record afterwards.

## Promises, and the rules that check them

| Promise | Rules | Client |
|---|---|---|
| An acknowledged write survives (P1, P6) | `Durability`, after every node has lost its disk; `RefusedBulkWritesNothing` | Fault test; large requests |
| A get is current (P2) | `GetIsCurrent`, `GeneratedIdIsFound`, `OldIdIsKnown` | Fault test; API |
| A search is at most 5 s behind, or waits (P3, P7) | `Freshness`, `WaitForWrites`, `PartialIsOptIn`, `PartialOmitsDeleted` | Fault test; prefix and feature checks |
| One state per shard, and no session goes backward (P4) | `ConsistentCommit`, `ExactPrefix`, `Session`, `MonotonicReads` | The same |
| One owner (P5), and no duplicate by a retry | `SingleOwner`, `CompareAndSwapHasOneWinner`, `OnlyWhatWasSent`, `ItemIsAppliedOnce` | Fault test; API; large requests |
| No deletion under a reader, and no lasting garbage (P8) | `NoDeletedRead`, `PointInTimeIsStable`, `ScrollIsComplete`, `NoGarbage` | Fault test; API |
| Catalog changes, key invalidation and retention | `NewIndexIsVisible`, `DeletedIndexIsGone`, `InvalidatedKeyIsRefused`, `RowIsKeptForRetention` | API |
| Runs, cells, index sets and combined segments change no answer | `ExactPrefix` on counts, sums and histogram buckets; `ConsistentCommit` across a shard's indexes | Feature check |
| An id directory hides no match | `LookupIsComplete`, `HitIsLive` | Feature check |
| ES\|QL and async search read the same state as `_search` | Every rule of a search. ES\|QL is sent with the header for stale results, which it must ignore. | Feature check |
| A pipeline change decides later writes, and a redacted value is in no object | `PipelineChangeApplies`, `PipelineRunsOnce`, `PipelineWriteIsStoredOnce`, `SecretIsInNoObject` | Feature check |
| A stale result is opt-in, labelled, consistent and as old as it says | `StaleIsOptIn`, `StaleViewIsConsistent`, `StaleAgeIsTrue`, `Session`. An unlabelled one breaks `Freshness`. | Feature check |
| Recovery in 4 s, or 5 s after an outage or overload; no crash; bounded memory | `RecoveryTarget`, `EveryRequestIsAnswered`, `NoCrash`, `BoundedMemory` | Fault test |
| Every release's data opens whole | Acknowledged writes and 1,501 answers, after SIGKILL with an uncommitted log | Upgrade check |

Not checked under these faults: quotas and usage, autoscaling, the command line, shippers, TLS, backups, damaged objects, stopped clocks, and stale results for an API key.
Of a result with an omitted shard or segment, the feature check tests only the opt-in. The scan for the secret expands zstd frames, but not LZ4 checkpoints, and reads no node's disk cache.

## Method

The fault test's indexes are too small for runs, too new for id directories and too few for index sets, so passing it said nothing about them. The feature check adds a writer shaped for each.
`MechanismWasUsed` fails a run unless the nodes' counters show each mechanism, and unless the scan finds an unredacted control value in both log and data objects.
`test_check_features.py` corrupts a correct record in 33 ways, and each must break exactly its rule. Commands are in [docs/benchmarks.md](../docs/benchmarks.md#faults).

## The final code

The runs were side by side on a 32-core virtual machine with a load average of 14 to 65. The first had 6 cores, and the others shared 5. No answer was wrong, no acknowledged write was lost, and no object held the secret.

| Build | Check, seed | Faults | Requests of the fault test | Failed rules |
|---|---|--:|--:|---|
| 70da8fa4 | Fault test, 1 | 39 in 1,203 s | 326,480 | `pause-indexer`: three wildcard searches took 5.4 to 5.8 s against 4. None failed. |
| 70da8fa4 | Features, 1 | 45 in 1,160 s | 287,693 | None |
| 70da8fa4 | Prefix, API and large requests, 1 | 35 in 1,137 s | 293,633 | `pause-searcher`: one wildcard search got 429. `NoDeletedRead`: one usage object. |
| 70da8fa4 | Upgrades from 0.1.0 to 0.4.0 | | | None. Each replayed 4 to 8 MB of log. 0.1.0 itself refuses 1,026 of the 1,501 requests. |
| 4298171a, one later fix of stale searches | Features, 2 | 21 in 577 s | 140,809 | `NoDeletedRead`: one usage object. A garbage timeout of 1 s stopped the cluster before the feature check's final read, so that read, the pipeline rules and `NoGarbage` failed for lack of data. |

- The feature check on 70da8fa4 had 17,350 cell hits, 762 searches of runs' indexes, 215,722 segments that directories excluded, 7,241 searches of index sets, 1,532 ES|QL answers, 1,063 exact stale views and 2,801 documents from pipelines.
- Both deleted objects were under `usage/final/`. The collector skips an absent one, and no search reads them, so P8 holds. The rule counts every key outside the log, and was left unchanged. No earlier run had such a read, and the race was not traced.
- `NoGarbage` takes up to 25 idle minutes, and was not completed on the final code. It passed in six runs of earlier builds, and failed in one.

## Runs during development

All ran on a 32-core virtual machine with a load average of 50 to 145. Except in the last three rows, two or three clusters shared 3 cores, where the test asks for 8. None had a wrong answer, a lost write or a stored secret.

| Build | Check, seed | Faults | Requests of the fault test | Failed rules |
|---|---|--:|--:|---|
| c5652622 | Fault test, 1 | 61 | 482,645 | Overload: 12.8 s |
| c5652622 | Features, 1 | 23 | 149,415 | `isolate-zone`: 17.5 s and 112 failures. No run formed. `NoGarbage`, with a timeout of only 60 s. |
| c5652622 | Features, 2 | 28 | 181,909 | `NoGarbage`, with the same timeout. This build has no counter of cells or sets. |
| c5652622 | `isolate-zone` alone, 1 | 2 | 17,678 | 11.3 s and 240 failures |
| c5652622 | The same, with the proxy fixed | 4 | 27,973 | None: 3.8 s |
| c5652622 | Prefix, API and large requests, 3 | 32 | 260,588 | Overloads: 9.8 and 6.5 s. Four searches had no answer in 45 s, at a load average of 106 to 376. |
| c5652622 | Upgrades from four releases | | | None |
| 13e33284, development profile | Features, 4 | 26 | 165,429 | `pause-zone`: one search took 4.3 s. This build has no counter of cells. |
| 8fbcd1f4, then 0f535586 | Fault test, 2 | 39 | 301,818 | Overload: 10.3 s. Its late bulks also count against the next fault. |
| Both at once | Features, 5 | 40 | 251,412 | 1,646 responses with status 500, and so six recovery targets |
| 0f535586 | Prefix, API and large requests, 6 | 24 | 216,693 | `pause-indexer`: five reads took 4.5 to 5.7 s. `NoGarbage`: 4 objects were unreferenced after 1,525 s. |
| 0f535586 | Both overloads alone on 8 cores, 1 | 4 | 77,404 | None: 4.4 and 3.4 s |
| 0f535586 | Features on 4 cores, 7 | 26 | 166,709 | None |
| 0f535586 | Upgrades from four releases | | | None |

- **The test's proxy starved the nodes.** It read `/proc/net/tcp` for each connection, and an isolated zone reconnects often: 25 s of kernel time in a minute. It now asks for one socket. A second model found the change as strict.
- **No run formed at first.** Faults slowed the writer, so 16 refreshes stayed under 4 MiB. Only the counter showed that the passing aggregations had proved nothing.
- **A wrong guess** blamed the 500s, `cannot decode LeafRequest`, on the encoding of shared values. The binary had been replaced during the run, so a restarted searcher had one more field under the same unreleased protocol version.
- **An overload does not end on time on 3 cores.** The generator shares them, and its bulks were still being answered 16 s after the end. With 8 cores the target was met.
- **The four unreferenced objects** were not old. That idle cluster of 1,500 indexes kept writing a small pair of objects per shard for 20 minutes, and the count had fallen from 10. The cause was not traced.
- **The four unanswered searches** are not explained beyond the load. The client's own timer was up to 2.4 s late then.

## The guarantees against the earlier promises

P1 to P8 are unchanged since 0.3.0. These limits are newer than that, and all were in 0.4.0, the last four as known issues:

| Promise of 0.3.0 | Now |
|---|---|
| In a store outage, a partial result has the owner's newest state. | It has no hits, since it could hold deleted lines. Stale results give that state on request. |
| A node that cannot reach the catalog for 5 s accepts no key. | After a pause that stops its clocks, an invalidated key can work for 4.5 s. |
| An upgrade changes no answer. | Two cases in data of 0.1.0 and 0.3.0 differ. |
| Deleted data leaves the bucket in a stated time. | In a damaged object it can stay until its erasure is forced. |
| rsyslog loses no line. | It can if it is stopped in an outage that lasts over 60 s more. |

A session that reads stale views never sees an index go backward, but two indexes of one shard can differ in age.

## Changed checks

| Change since 0.4.0 | Verdict |
|---|---|
| Simulator, model and fault test | As strict. Only a part that is labelled stale is exempt from freshness, and it has rules of its own. |
| The simulator's rule for stale sessions compares per index, with the product's own token | Looser than per shard, as is the promise. The feature check tests it without reading the token. |
| REST suite | The new expected failures need `profile` or `significant_terms`, which were refused before. |
| Surge: fill bytes have a target only with `--sparse`; a zone that is cut off counts only failures via other zones | As the benchmark defines them |
| Surge: without `--sparse`, the cold start's p99 covers only the last window before the surge | **Looser.** It began at 15 s. |
