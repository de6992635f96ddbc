# Searches of many indexes

A wide search is one of `logs-*` over thousands of written indexes: "where did this request go?" or "which service is failing?".

## The problem

With 0.4, a trace in 4,000 indexes cost 1,264 to 2,740 ms of CPU, and errors by service 571 to 1,431 ms (`scale-baseline.md`).
With 40,000 indexes at 20 searches a second, 28 to 41% of another key's searches failed and a live indexer was removed.

| Cause | Effect |
|---|---|
| Two searches in 3 s made every index build a segment at every advance, even of one line. | 36,000 builds a second, then as many commits, merges and loads |
| Views were cached, checked and leased per index, in a cache of 16 MiB. | Full lists on every search, built on the owners' I/O threads |
| A segment under 1 MiB of source stores no identifier filter. | A trace scanned about 20,000 segments |
| Checks of all tenants shared batches, and a timeout parked the whole shard. | One tenant's slow check failed the others' searches |
| `terms` on `_index` inserted each new bucket into a sorted vector. | Quadratic in the indexes |

## What was built

1. **Index sets** (`views/index_set.rs`). From 64 indexes on, the root keeps one cached view per shard for the whole set, and sends one
   request per owner: the UUIDs and the version of each. The response lists only what changed. One lock on the owner gives one sequence
   number per shard, so P4 holds. The roots of a set are the replicas of a unit without segments, so few nodes hold its views.
   Set checks share no batch, lease or outage timer with other searches. A slow one probes the owner with an empty check.
2. **A key condition** (`plan/key_condition.rs`). From the compiled plans the root derives alternatives of tests that every matching row
   passes: hashed runs of letters and digits, the presence of a path, and bounds of its numbers. It needs the stored kinds, which come with
   the views, so the root derives it from the cached ones and checks again if the new condition is not covered.
3. **Buffered rows are tested, not built** (`shard/set_view.rs`). The owner computes the keys of each buffered row once, on the
   pool, for one shard at a time. It builds an index only if those pass, if the buffer deletes a row or would change a first value, or if it is over 256 KiB.
   Those builds have the tenant's share of the pool and a budget of 4,000 a second per core.
4. **Key filters of small segments** (`key_filters.rs`). The node that caches a segment of the last hour without a stored filter builds one
   in the background, with 2 bytes per key, and the root keeps it beside its view. The leaves then get only the segments that may match.
5. **Admission** (`client/wide_admission.rs`). From 512 indexes on, a tenant's searches queue on the receiving node by their index count.
   From 8,192 on they run as heavy searches, at low priority.
6. Indexes of a searched set merged segments under 1,024 rows at a factor of 4, [until partitions](merges.md#merges-that-searches-caused). Aggregations visit a set in the order of its names, and fill
   the result cache only when they recur.

## Measurements

All runs had 4 cores of a machine whose 32 were saturated by other work (load 40 to 60), so CPU times are inflated and vary by a factor of
up to 2. Each figure is one run. They are not the alternating triples that `docs/performance.md` requires.

`dunlin-bench scale wide --sizes 4000 --searcher-cores 2`, release builds, 8.3 M rows, 20,000 lines/s. The oracle accepted every checked answer.

| Build | Trace: all nodes, searcher (ms) | Errors by service: all nodes, searcher (ms) |
|---|--:|--:|
| 0.4, from `scale-baseline.md` | 1,264 to 2,740 | 571 to 1,431 |
| 1 to 5, with token keys only | 22.6, 15.1 | 272, 222 |
| And number bounds, prefetched filter probes and earlier merges | 15.0, 13.1 | 242, 189 |
| And the order by name, vector tokenization and the rule for the result cache | 32.1, 19.3 | 237, 169 |
| And one shard at a time on an owner | 36.7, 17.4 | 203, 142 |

The last two runs had a load of 60, and in the last the cost of ingest alone, which is subtracted, drifted by 16 ms per trace. So these runs
show neither the gain of a single step nor that a trace meets its 15 ms. A trace visits about 700 segments, nearly all with a stored filter.
Errors by service visits about 8,800, of which a fifth come from the result cache.

Isolation: 13,000 indexes on one indexer core and one searcher core, dev builds, beside another key's 50 searches a second.

| Build | Wide searches at 1 a second | The other key at 20 a second | Segments built per second at 1 a second |
|---|---|---|--:|
| Admission, and no builds ahead of wide searches | 19 of 20 fail | 82% fail | 8,459 |
| 1 to 5 | All answered, p50 264 and 500 ms | None fails, p99 109 ms | 1,302 |

With 40,000 indexes and 40,000 lines/s, three indexers, three searchers, the store and the client shared the 4 cores.

| Build | At 1 a second: p50 of a trace, of errors (ms) | The other key's p99 at 1 and at 20 a second (ms) |
|---|---|---|
| Ordinary priority, dev | All answered: 419, 675 | 129, 407 |
| Ordinary priority, release | All answered: 209, 474 | 80, 345 |
| Heavy from 8,192 indexes, dev | All answered: 1,001, 1,539 | 83, 123 |

No request of the other key failed. At 20 a second about 85% of the wide searches got 429. Low priority costs them time when cores are busy.

The same load at full size, with 0.5.0's release build, while other work kept the machine's load average near 100. One run each.

| Nodes | At 1 a second: p50 of a trace, of errors (ms) | The other key's p99 at 1 and at 20 a second (ms) |
|---|---|---|
| 3 indexers and 3 searchers on 8 cores, shared with compilers | All answered: 1,754, 1,737 | 156, 261 |
| 15 and 15 on all 32 cores, shared with everything | All answered: 1,906, 3,297 | 311, 1,969 |

No request of the other key failed. The first run just kept 99% of its searches within 250 ms, and the second did not.
In the second the nodes used under a fifth of their cores, and bulks slowed too. That points to the machine, but no run on an idle one confirms it.

## What failed, and wrong guesses

- **Admission alone** did not isolate. One admitted search still made the owner build every index, and the next advance made them all stale
  again before the view was complete.
- **Key jobs on the background pool, for all shards at once.** With 40,000 indexes on one indexer core, no wide search ended. Probably the keys
  and builds of a shard never fitted between two advances; the jobs also queued behind merges. An owner now works for one shard at a time,
  in the tenant's share of the foreground pool. That configuration was not run again.
- **Holding the permit for the whole search** refused 87 of 100 identical searches of 600 cold indexes, which only waited for the store.
  A permit now lapses after 2 s.
- **Token keys alone** left `status >= 500` without a condition, and a third of such searches is enough to build every index every second.
- **The quadratic merge** was 9% of the searcher's samples for errors by service, not the main cost. The profile is flat: an executed small
  segment costs about 19 µs on the loaded machine, mostly in cache misses of its reader, its columns and the caches' tables.

## Considered and not built

| Option | Why not |
|---|---|
| Serve wide searches from an older sequence number, to build less often | P4: no search may show less than an earlier one, and those see each advance. |
| Ship buffered rows to the leaves | Every root or leaf would parse every line, and queries would need a second executor. |
| One segment of all small indexes per shard and second | Plans, deletes, fetches and cached results are per index. As a mere filter it costs a search 1,000 more segments. |
| Set ids, with the set cached on owners | UUIDs and versions are 10 bytes per index, and a stateless owner needs no protocol for a lost set. |
| Read leases for sets | The view depends on the search's condition. A check costs an owner under 0.2 µs per index. |

## Partitions

The node's lock in step 3 and the root's role in steps 1 and 4 have since been narrowed. At `tenth` on separate machines, the design above made 725 to 794 calls to 152 searchers for each search, and took 0.7 to 3.6 s. Its root placed, sorted and sent a task for each segment.
Wide searches made about 4 of the tier's 6 leaf calls per search, and gave every range, slot and shard unit 16 requests a second.

| Step | Design | Its own gain |
|---|---|---|
| One call per partition | A partition is a shard, or an owner's shards if the set has under 32 indexes per shard. Its replica takes the set's views, builds the key filters and runs all segments. The root keeps only a guess of the stored kinds, which each response confirms. | `tenth`: 725 calls to 48. Leaf and partition bytes per search of any kind fell from 76 to 19 KB and key filter bytes from 9 KB to none, in runs that also differ by the unit layout. |
| Small checks pass the owner's lock | Only a check of over 128 pending indexes takes the node's lock and build budget. Others share their shard's jobs, and compute up to 64 KiB of keys inline. | `wide_search_waits_behind_other_tenant` on 2 cores, one run each: the other tenant's slowest search fell from 16.3 to 0.76 s. |
| Look-ups in 4 to 63 indexes use set checks | They build no segment of rows that lack the id. The root builds key filters only of its own units. | 1,400 indexes and 4,000 lines/s on 2 cores, one run each: indexers' CPU 0.34 to 0.29 cores, and fills from owners 803 to 617 bytes per line. |
| Their new small segments come with the check | As for ordinary views. | One round fewer, shown by a test. Not timed by itself. |
| A look-up in a large index tests its filters on the partition | From 4 homes on a shard. The partition calls only the homes of the segments that pass. | A test with 12 segments: over 6 leaf calls to at most 2. It adds a sequential round. |
| Copies follow the home's answer | A partition sends every blocked large segment to its home, and copies a chunk afterwards if the cache has room. | A test: ten cold look-ups read each filter from the store once. It also needs the store's reads to bring a filter's other chunks. |
| Their store reads go last | A partition's reads, and those of the homes that it calls, queue behind other searches' while a prefix is at its limit. | **None measured.** With 45 M rows on one machine, 2 searches failed from empty caches, against 2 and 3 without it. The store was no longer the bound there. |

| Option | Why not |
|---|---|
| One call per searcher, on the existing units | 150 calls at `tenth` and about 700 at full size, and the root still handles every segment. |
| Filters partitioned by key | A trace would call one searcher, but each new segment's keys would go to all of them, and errors by service would still fan out. |
| Filters on the owners | Indexers are the scarcer tier, and already exceed their memory budget. |
| The root takes the views and sends deltas | It saves owners 42 of 48 checks, but needs a protocol for each pair of a root and a partition. |
| A partition per shard for every set | 480 calls and checks per search at full size. |
| Read leases for frequent wildcard look-ups | They span 25 shards, each with its own advance, so by estimate a stalled owner delays most of them anyway. Not built. |

### What failed

- **A partition is a second copy**, and the first version loaded it from owners and the store. With 45 M rows on one machine, fills from owners rose from 519 to 969 bytes per line, and traces became no faster.
  Homes now supply large segments. Small and medium ones still come from the owner twice, once for their range.
- **Not warming homes** for wide searches was meant to save fills. Owners evict large segments, so a trace then waited for the store twice, for an id column and for its rows.
- **The first run at `tenth` was worse from empty caches.** Most wide searches failed until second 216. The store's limit on requests bound the tier, a filter was read in about 8 requests, and a partition's copy
  raced the home to the store. On the plateau 70% still took over 150 ms: the slowest of 48 calls waited for a hedge (29%), a view (20%), the store (14%) or a core (12%).
- In that run, two partitions held every search of an hour for 40 s after the store was idle. The cause is not known. A stalled read of a parent in the fill tree, whose deadline is 57 s, would fit.
- **`scale wide` did not gain**, since its one searcher makes no leaf call. With 2,000 indexes on 2 cores of a machine with a load of 80, one run each, the searcher's part of a trace was 29 ms before and 27 after,
  and of errors by service 44 and 67. The later build also merges small segments less eagerly, and had not yet the last two changes to the loop over segments.

## What remains

- Errors by service and a trace miss their targets: see [combined segments](combined-segments.md). A partition still makes a task for each segment that may match, at 3 to 4 µs, mostly in cache misses.
- A wide search waits for the slowest of 48 searchers and of all owners, and a wildcard look-up for the slowest of up to 6 owners. At `tenth`, a view was the longest phase of 41% of the slow wildcard look-ups, nearly all within 11 of 85 seconds.
- The root and the receiving node still make a few passes over all indexes, at about 1 µs per index in all. A remote root is sent every index's metadata.
- A search of over an hour, or one with several passes or a failed shard, runs on the root's own views and calls every unit.
- A number in any field, a prefix, a wildcard or a negation has no tokens to test, so it builds every index that has the searched path.
- Points in time take views index by index, as before.
- The memory of sets is one budget, with no share per tenant. Losing a view or a filter costs only time.
