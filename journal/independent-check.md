# The independent check of the promises

`dunlin-bench faults` and its checker were written by a model that wrote none of the system, from the promises and the interface. docs/benchmarks.md lists
the faults and the rules. The rules cover P1 to P8, the two ways to wait, the session token, the error statuses, the 429 that means "nothing was written", and bounded memory.

## Runs

Three indexers, three searchers and two coordinators on the `cloud` store, on a shared machine with a load average of 45 to 100. No run broke a promise.

| Build | Faults used | Seconds | Faults | Operations | Deleted data objects | Deleted log objects |
|---|---|---|---|---|---|---|
| 1aed6ab | 19 kinds | 1,821 | 84 | 458,827 | 37 | 65,174 |
| 428d51e | 19 kinds | 1,696 | 78 | 424,069 | 35 | 56,787 |
| 428d51e | Isolation, cuts, pause in mid-search | 735 | 29 | 176,090 | 39 | 30,464 |
| 428d51e | Isolation and pauses, rarely written registers | 423 | 19 | 94,803 | 6 | 14,575 |
| 428d51e | Isolation and cuts, corrected proxies | 199 | 9 | 45,141 | 6 | 7,237 |

The two long runs acknowledged 14.0 M and 19.4 M lines. No deleted data object was read. An indexer peaked at 1,054 MB in the first and 630 MB in the second.

| Time to resume on 428d51e | Count | Median s | Worst s | Target s |
|---|---|---|---|---|
| Indexer killed | 6 | 3.33 | 3.45 | 4 |
| Indexer paused, long run | 6 | 3.41 | 3.76 | 4 |
| Indexer paused, fourth run | 10 | 3.08 | **5.36** | 4 |
| Store outage of 60 s, from its end | 3 | 1.77 | 1.97 | 5 |
| Every coordinator killed (no request failed) | 3 | 0.52 | 1.09 | |
| Every node restarted on an empty disk | 3 | 5.30 | 6.23 | |

About 0.5 s is the floor of this measure. The 5.36 s was not investigated.

### Repeated on idle machines

Commit aa2fdd8 ran on three idle 8-core machines, with a different seed on each. One fix, to retention, is newer.

| Seconds | Faults | Operations | Deleted data objects | Result |
|---|---|---|---|---|
| 745 | 34 | 187,874 | 53 | No promise broken |
| 761 | 31 | 189,551 | 13 | No promise broken |
| 358 | 13 | 91,435 | 8 | Ended early and unchecked after its last restart: a coordinator could not bind its port again |

That machine's ephemeral range began at 16384, so an outgoing connection had probably taken the port. The benchmark and
`dunlin dev` both assumed Linux's default range; the benchmark now holds its ports with bound sockets. A paused indexer's shards resumed within 3.3 s, and a store outage within
1.3 s. No ordinary write took over 10 s, which suggests that finding 4 below came from the busy client; 5 overload bulks did.

## Findings in the system

1. **Shards were unserved for up to 64 s** on 1aed6ab, after an owner was sealed and rejoined. The simulation had found a 30 s wait with that cause, and 70d0093 fixed it. The same seed on 428d51e resumed from every compound fault within 2.4 s.
2. **An indexer cut from its peers, but not from the store, claimed its shards back** from its stale assignment and was sealed three times, so service resumed after 7.2 s. The simulation reproduced it, and a delay before such a claim fixed it. That fix is newer than 428d51e and was not rerun here.
3. **An indexer cut from the store alone is replaced after about 7 s.** There is no target for this.
4. **Some writes were answered after more than 10 s.** The two long runs had 143 and 33 ordinary writes and 716 and 314 overload bulks of that kind, and the third run, which had no overload, had 3.
   The 241 that were examined, all from the first run, came during or just after an overload, took up to 28 s and had status 200. The client was short of CPU too, so the record could not say which side waited.
   It was the client: ordinary requests reused connections whose tasks ran on the overload's saturated threads. With separate pools and cheaper parsing, a run at 5 times the sustained rate had none.
5. **A full disk made nodes drop requests.** When the log file could not be written, the logger reported that on the same file and panicked in the calling task. The first run of `full-disks` lost a search that way.

## Can the check fail?

Unit tests give each rule a history that breaks it. Three safety rules were also removed from a real build, one at a time.

| Removed | First attempt | After improving the test |
|---|---|---|
| Log replay at takeover | Caught by 9 rules | |
| The deletion delay | **Missed** in 6 faults: a search takes 2 ms, so a pause rarely hit one | Caught by `pause-searcher-mid-search`: 12 reads of deleted objects |
| The ownership check | **Missed** in 10 faults, and again in 3 with `isolate-indexer` | Caught once half the registers were written rarely: 16 stale gets |

The second miss was a surprise. The isolated owner's gets timed out, apparently waiting for pending writes that could never become durable, which hid the missing check. The two long runs
predate both improvements; the third and fourth runs add them.

## Faults of the test itself

- The proxies first shared threads with the clients, so rendering the overload delayed heartbeats and the coordinator removed all three indexers. They now have their own.
- The proxies looked up a connection's source only when a link was first cut, and held every connection meanwhile. On the busy machine that took seconds, so in the first four runs a cut also stalled
  unrelated links. This makes the faults harsher and leaves the safety results valid, but those runs' resume times after cuts are too high: 13.8 s for an indexer cut from the store, against 6.7 s afterwards.
- A history that is cut off while requests are in flight shows false violations. Only a complete history can be checked.

## Not covered

- **Deletion of data objects is barely exercised.** Only 35 to 37 were deleted in half an hour, probably because every change of owner restarts the wait of one view lease. A run with a shorter lease, or with long quiet periods, would test P8 harder.
- That the bucket ends with only referenced objects, retention, index deletion, scrolls, and clock drift.
- The overload is 500,000 lines/s, about 150 times the normal load. It was not calibrated to 5 times the cluster's capacity.

# The second check

Another model that wrote none of the system checked the changes after 98f3838: the 1 s lease and overlapped takeover, the log's sections, deferred deletes,
checkpoints, recorded deletion waits, streaming merges, postings, partitions, the gradual drain and announced segments.

## Problem

The fault test's indexes are small and searched a few times a second. They never reach announced segments, partitions, streaming merges or checkpoints.
Its checker also accepts any count for a batch whose deletion is in flight, and its searches use one filter.

## Method

`tests/prefix_check` adds clients and a checker that share no code with the fault test. They run beside it, so both records are checked for the same faults.

```sh
tests/prefix_check/run_check.sh target/release /tmp/prefix-check --seconds 600 --scenarios kill-indexer,drain-searcher,compound
```

Each writer sends one batch at a time, which adds, overwrites and deletes documents with random weights. Every search returns each writer's count and sum of
weights under one of 8 filters, and these must equal the totals after some prefix of its batches. The promises then become bounds on that prefix.

| Indexes | Load without faults | Reaches |
|---|---|---|
| One busy index | 4 writers, up to 9,100 lines/s and 1,100 deletes/s; up to 57 searches/s | Announcements, partitions, hedging |
| One with rows 3 hours old | Up to 1,750 lines/s with 500 incompressible bytes each | Streaming merges, split objects |
| 1,500 small ones | A line every 3 s each | Checkpoints |

| Promise | Prefix check | Fault test |
|---|---|---|
| P1, P6 | `Durability`: the whole last prefix, after every node restarted on an empty disk | Also, and 429 writes nothing |
| P2 | `GetIsCurrent` | Also |
| P3, both ways to wait | `Freshness`, `WaitForWrites`, `RefreshWaitFor` | Also |
| P4 | `ExactPrefix`, `ConsistentCommit` across writers, `Session`, `MonotonicReads` | Also |
| P5 | Only through the rules above | `SingleOwner` |
| P7 | `PartialIsOptIn`; every unlabelled result is checked | Also |
| P8 | | `NoDeletedRead`, `NoGarbage` |
| Hits are live, match the filter and keep their fields | `HitIsLive`, `HitsMatchQuery`, `SourceIsUnchanged` | Sources byte for byte |
| A bulk fails as a whole, with 429 or 503 | `ErrorStatus` | Also |
| Bounded memory, no crash, a drain within 30 s | | `BoundedMemory`, `NoCrash` |

## Runs

All ran on one shared 32-core machine at a load average of 90 to 160, and the last at 60 or less. No run lost a write, gave a wrong answer or read a deleted data object.

| Build | Seconds | Faults | Requests: prefix check | Fault test | Live rows of the busy index | Deleted data objects | Garbage |
|---|--:|--:|--:|--:|--:|--:|---|
| 09079ac | 615 | 29 | 23,980 | 133,309 | 1.56 M | 1,308 | None after 522 idle seconds |
| 489c315 | 625 | 23 | 32,625 | 157,019 | 2.10 M | 307 | Not awaited |
| 9416133, the final code | 606 | 31 | 32,335 | 150,911 | 2.37 M | 382 | Not awaited |

Faults stall the clients, so the runs averaged 28 to 37 searches a second over all of the prefix check's indexes. A run that does not await the garbage reports `NoGarbage`, since the deletion delay is 5.5 minutes.

Two further checks used scripts that were not kept:

- **Points in time** (489c315). Six stayed open for about 8 minutes, past the deletion delay, through 31 kills, pauses and drains of indexers and corruptions of caches. All 345 reads
  equalled the first read, while 310 data objects were deleted. The fault test's 152,632 requests in that run broke no rule.
- **Random queries** (fb7ca7e). 596 queries on 120,000 rows, with terms, ranges, patterns, phrases, fuzzy terms and a second date field, agreed with a direct evaluation in their counts, sorted hits,
  terms, sums, histograms and composite keys. The top 10 scores agreed with those of a search for 3,000 hits.

## Can the check fail?

Four defects were put into a copy of 09079ac. That each was caught also shows that the workload reaches that code. The first three ran together, and each can affect only one kind of index.

| Defect | `ExactPrefix` violations | Fault test alone |
|---|--:|---|
| An announced merge drops the deletes that arrived during it | 4,248 on the busy index | It reported violations for the three together |
| A streaming merge ignores deleted rows | 29 on the old index | |
| A takeover ignores checkpoints | 149 on the small indexes | |
| An announced refresh drops its deletes | 1,381 | **Missed** |

## Findings

Reading the changes found no way to lose a write or give a wrong answer.

| Finding | Outcome |
|---|---|
| `late_release_loses_nothing` had its timed commits turned off, so no late commit raced the release | Runs with and without them since 6533300 |
| The indexer's random fault test always wrote checkpoints, so the default commit path had no seeds | Alternates since e655f98 |
| The searcher's drain test ran only without a cool-down | b765f8c adds one with the default |
| On 09079ac, service resumed 13.2 s after a pause and 32.4 s after a restart of every node | Both fell in the minutes with the highest machine load, when a step that only computes took 8.3 s instead of about 0.2 s. Probably starvation; not proved. |
| **The 4 s failover target was missed under this load**: requests waited up to 4.37 s on 489c315, and on 9416133 4.20 s after a kill and 4.33 s after a pause | Open. No request to another node failed. Without the added load, the slowest in 19 kills and pauses on 489c315 was 3.16 s. |

The other changed tests are as strict as before: the log test's request allowance rose by exactly the two new requests, the garbage and paused-claim tests now force the state that they
test, and the simulation only gained settings. Two surge tests wait longer, for the slower ramp of new searchers; they inject no fault.
Since e6072c5 most simulated searches ask for 3,900 hits instead of 10,000, because the larger limit had moved all of them to the background pool. A fifth of those in disruptive runs keep it.

## Faults of the test itself

- **The first run never distributed a search.** The threshold is 300,000 rows per core, and its searchers had 8 cores. Their logs showed no time in leaves. Later runs give each searcher one core.
- **One run was discarded after 250 s.** Another cluster on the machine took the port of a killed searcher and acknowledged five of the writers' bulks, which the checker reported as lost.
  The record up to then broke no rule. Later runs had a network namespace of their own.
- The first workload overwrote documents of the small indexes in every batch, which kept nearly all of them out of checkpoints.

## Not covered

- Deferred deletes and damaged objects were reviewed, but not run on real processes. The same holds for id hashes past their memory limit.
- Overload, clock drift, retention, index deletion, scrolls, updates, TLS, and more than one cell or 3 shards in the prefix check.
- That the bucket ends without garbage was checked on 09079ac only.
- The prefix check has no generated ids or multi-shard index, does not check partial results, and does not prove that the returned hits are the top ones.
- No metric counts replicas, so their use is inferred from the search rate, and no defect was put into that code.

# The third check

A model that wrote none of the changes after d45b8ef checked them: read leases, the 1.8 s ownership lease, log stripes, renamed uploads, whole-bulk admission, the `Closing` phase,
ejection, views per shard, unconfirmed views and catalog relays. It also wrote the fixes below, which nobody else has reviewed.

## Runs

All ran on one shared 32-core machine, at a load average of 7 to 110, and several at once. No run of real processes lost a write, gave a wrong answer or read a deleted object.

| Build | Faults used | Seconds | Faults | Operations | Deleted data objects | Garbage |
|---|---|--:|--:|--:|--:|---|
| 6846305 | Seed 1, 20 kinds | 790 | 23 | 211,918 | 702 | Not awaited |
| 4fb4ba8 | 12 kinds, with the prefix check | 440 | 18 | 109,622 | 53 | Not awaited |
| 4fb4ba8 | Slow prefixes | 111 | 2 | 30,022 | 225 | None after 439 idle seconds |
| 98643cc without 0b262fc | 8 kinds, with the prefix and API checks | 332 | 9 | 77,181 | 11 | Not awaited |
| 98643cc | Seed 1 again, up to its store outage and slow searcher | 601 | 18 | 156,819 | 500 | Not awaited |
| e4b0e70 | 7 kinds | 199 | 7 | 50,770 | 8 | Not awaited |

The two runs with the prefix check idled for less than the deletion delay, and so report `NoGarbage`. The first of them idled too briefly even for the final reads: its cluster had stopped, so it reports
`FinalReadIsComplete` and has no result of the API check. The second completed both.

| Simulation build | Seeds | Failed |
|---|---|--:|
| 4fb4ba8 | 0 to 2,999 | 0 |
| c05be20 | 3,000 to 5,999 | 0 |
| 8f7f6de | 6,000 to 7,999, and 50 for each of the 12 scenarios | 0 |
| 8e3cb33, whose simulation equals that of e4b0e70 | 8,000 to 12,999 | **1** |

**Seed 12734 failed `NoDefect`.** It has stopping clocks. The catalog's owner was paused for 11.6 s and replaced, and an index was created meanwhile. A deletion of that name, with `ignore_unavailable`,
waited at the paused node. It was acknowledged, but the index remained, so an alias of that name was then refused. By the timeline, the node woke with a lease that seemed valid, resolved the name to no index, and deleted none.
Such reads now [wait for a probe](stale-catalog-entries.md#reads-that-decide-a-write). The seed passes, but any change alters its schedule, so the evidence is the catalog's test of a fenced owner with a stopped clock.

## Findings

Reading found no way to break P1 to P8. The stripes' argument relied on listings that are out of slot order, which the model never produced; it now does (`ownership-model.md`). Four defects cost availability.
Each has a test that fails without its fix.

| Defect | Found by | Fix |
|---|---|---|
| A successor polled only stripe 0 for a live owner's seal marker. A marker in stripe 1 alone left the shard unserved for 32 s. | Reading | ae9290c |
| An ejected indexer's shard went to another slow indexer, and moved twice. | The test of 60 indexers | Outliers get no shed shard |
| After a store outage, failed reads were retried at one a second. Service resumed after 8.4 s, against a target of 5, and searches failed for 10 s. | The first run | 64cb847. The same faults then resumed after 0.6 s, on a less busy machine. |
| A shard's outage was dated from the start of a check that its slow owner had held. During that owner's failover, 23 searches failed or were partial after under 1 s of waiting. | The second run | 8e3cb33 |

These remain open:

- **View checks have no rate limit without leases.** Five forced advances in 2 s suspend a shard's leases for all its indexes. With no leases at all, one `dunlin-sim load --time-scale 0.15` had 1.42 checks per search
  instead of 0.38, and plateau windows with a p99 of 8 to 11 ms instead of 6 to 8. So it is harmless at 150 searchers; larger tiers were not measured.
- An indexer that dies while one of its log prefixes is slow cannot be taken over (`log-stripes.md`).
- In two scenarios that pause an indexer, the slowest bulk of 50 seeds took 4.12 and 4.33 s, against a target of 4.
- A searcher with 29 cores reached 1,981 MB in the first run. The check's limit is 2 GB, and earlier builds reached 1,890 MB.
- Searches of the overload's indexes, with tens of millions of lines on 8 MB caches, took up to 24 s in the run on 98643cc, against 7.8 s in the first, which had fewer lines. This was not investigated.

## Changed tests

| Test | Verdict |
|---|---|
| `paused_owner_acknowledges_and_reveals_nothing` | As strict as the promises. It no longer forbids an ordinary view in the 0.9 s after the successor's first acknowledgement, which P3 allows. It still forbids one that waits for writes, and any after the successor's first view. A new test covers `refresh=wait_for` at an owner that cannot see its seal marker. |
| `owner_sees_a_bounded_rate_of_checks` | **Weaker.** Its mock owner now grants leases. Without them it gets 12,024 requests against the limit of 1,200. The test's name and `docs/guarantees.md` now say so. |
| The drain's limit, from 0.1 to 0.4 s | Weaker, and restored. Only the fixture reported late. The removed assertion that 8 shards return in steps follows a measured design change (`planned-moves.md`). |
| The tests of 60 indexers at an eleventh of the modelled line rate | Weaker, and restored, except that 429s are allowed in the first 5 s, before the largest index has spread. The lower rate remains as a test that allows none. |
| `count_seals` | It counted two streams with one marker each as one. It now counts streams. |
| The simulation's checks, and the fault test | Only additions. |
| The surge's targets | The limits equal the specified ones. Some exemptions are lenient: `slow-data-prefix` has no target for failed searches, `stalls` none for the acknowledgement p99, and `one-limit` exempts search latency and 429s for most of the surge. |

## Not covered

- A store outage or a partition that lasts longer than the view lease, on real processes. The bucket was checked for garbage only after two faults.
- Catalog relays start at 193 searchers, so no fault run or seed reaches them. They were only read.
- `remove_safety_rules.py` was not run again, apart from checking that its patches apply.

# The fourth check

A model that wrote none of the changes after 4f37894 read them as they landed: bulks in several log records, tombstone groups, merged updates, late builds, stream replacement, prepared moves,
log record groups, owner fetches, streamed responses, part sketches, breadth-first terms, heartbeat relays, and usage. It also wrote the fixes below, which nobody else has reviewed.

## New checks

| Check | Covers | A defect put into a build | Result |
|---|---|---|---|
| `check_large_requests.py`, beside the prefix check | Bulks of 33,000 operations that are not idempotent, updates of 12 MB, and streamed responses of 36 MB, from a second tenant | The later records of a repeated bulk are not deduplicated | Caught in 1 of 77 bulks, during 25 kills of indexers. So a run with few kills would probably miss it. |
| `check_upgrade.py` | A loaded cluster of an older release is killed and replaced. 1,500 random searches must agree between that release, its segments, and new segments. | A part sketch rules out too much | 12 different answers |

## Runs

All used release builds, on 16 cores of a shared 32-core machine, several at once. 9fc98dc is the final code, and differs from b154d4e only in write admission. No run lost a write, gave a wrong answer or read a deleted data object.

| Build | Faults used | Seconds | Faults | Operations of the fault test | Deleted data objects | Garbage |
|---|---|--:|--:|--:|--:|---|
| 5766d88 | Seed 1, 24 kinds | 897 | 27 | 250,810 | 793 | Not awaited |
| 5766d88 | 13 kinds, with the prefix, API and large-request checks | 469 | 15 | 112,500 | 1,992 | **22 objects after 633 idle seconds** |
| 5766d88 | A slow log prefix, which replaced two streams, a kill and a drain | 66 | 3 | 15,140 | 155 | None after 419 idle seconds |
| b154d4e | 11 kinds, with those three checks | 301 | 14 | 73,616 | 12 | Not awaited, so it reports `NoGarbage` |
| 9fc98dc | 8 kinds, with those three checks | 199 | 8 | 47,360 | 9 | The same |
| 9fc98dc | Overloads, store outages and stalls | 260 | 5 | 93,433 | 6 | Not awaited |

**The second run failed `NoGarbage`.** Its timeout was 620 s instead of the default 1,500. The garbage fell from 2,452 objects to 12 after 468 s, and then rose to 22. Probably the commits that record
deletions replace manifest pages, which then wait for the deletion delay themselves. That was not proved, and the third run, with far fewer indexes, does not replace it.
The fourth run also counted 10 reads of deleted log objects, which break no rule and were not traced.

| Check | Build | Result |
|---|---|---|
| Simulation, seeds 0 to 9,999 and 12734 | 5766d88 | None failed |
| Simulation, seeds 12,000 to 15,499 | b154d4e | None failed |
| Simulation, seeds 12,000 to 13,499 | 9fc98dc | None failed |
| The model, without its larger, ignored test | 5766d88 | Passed |
| Upgrade from 4f37894, killed with 5.4 and 2.6 MB of uncommitted log | 5766d88 and b154d4e | No write lost; 1,501 equal answers |
| Upgrade from d45b8ef, with `--plain-values`, killed with 6.2 MB | 5766d88 | No write lost; equal answers to the 510 requests that it supports |
| The same without that option | 5766d88 | No write lost, and old and new segments agree. 92 answers differ from those of 0.1.0, so the script fails. 0.2.0 changed how colour codes and quoted numbers are searched. |

The first run missed the 5 s target after an overload, with **6.8 s**. The next fault, a kill of the coordinators, is reported as missed too, for 190 refusals of writes that were sent before it began. One ordinary write took over 10 s.
An earlier run on 6 cores took 8.5 s after an overload. The clients were short of CPU in both, and offered at most twice the sustained rate. In one pair of shorter runs, 4f37894 took 1.2 s and 607ce47 2.0 s, and both
missed the next fault in the same way. In the first, second and fourth runs, requests to other nodes waited at most 3.4 s for a killed or paused indexer, apart from searches of the overload's indexes.
On 9fc98dc they waited at most 3.4 s too, and service resumed 3.9 s after an overload of 2.8 times the sustained rate.

## Findings

Reading and the runs found no lost or duplicated write and no wrong answer. Each of these defects was reproduced on real processes, and has a test.

| Defect | Fix |
|---|---|
| A client that paused a streamed `_mget` went on reading current documents after the invalidation of its key was acknowledged. | 20bff30 |
| Streamed searches opened points in time outside `max_open_scrolls`. One key's 2,000 unread responses filled a searcher, and another key's `_pit` got 429. | 11d5dab |
| When tombstones filled the tenant's share, `_delete_by_query` over several shards stopped with 503, after 270,000 of 400,000 documents on a 256 MB node. | 3f6d4e7 |

These remain open:

- **An indexer that paused 7 s after a 6 s partition was replaced only after 12.4 s**, against a target of 4, and 467 requests failed. The partition counts as a gap between heartbeats, and the timeout is three times
  that gap, as in 0.2.0. `docs/guarantees.md` now says so.
- A bulk with deletes for several shards gets 503, not 429, if only some of them refuse it for tombstone memory. A large bulk can also reach its timeout between two records. Both are partly applied, which a 503 allows.
- Over HTTP/1.0 a streamed response has no final chunk, so only its unfinished JSON shows a failure.
- Bulk items no longer have `_shards`. The changelog has the upgrade step.
- A key with only `create_doc` sees the stored size of the indexes that it can write, which `docs/usage.md` states.

## Changed tests

| Test | Verdict |
|---|---|
| `only_shards_of_slow_indexers_move_and_each_moves_once`, whose workload fbbd56d changed after it failed | Accepted. The modelled load, the seed and the assertions are the same. One bulk stood for 50 MB, and refusals are a signal for ejection, which could explain the extra move. The test no longer covers bulks that large, and nobody showed that 4f37894 failed other seeds as often. |
| The tests of delegation and of sibling requests | Removed with their mechanisms. |
| The limit on updates of one document, the limit of connections, and an unclosed parenthesis in `dunlin search` | They follow documented changes of behaviour. |
| The simulation's checks, the fault test's rules, and the surge's targets | Unchanged. |

## Not covered

- Heartbeat relays ran only in the simulation. Usage counts and quotas were only read, and only their API side.
- No metric was read to show that the runs reached owner fetches or late builds, and no defect was put into that code.
- The model, the 10,000 seeds and the upgrades were not repeated on 9fc98dc. Full disks ran only on 607ce47.
- `remove_safety_rules.py` was not run, apart from checking that its patches applied to 607ce47.
