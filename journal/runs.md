# Runs of segments, and their cells

## The problem

With [indexes per segment](column-indexes.md), the profile of the sparse mix was flat: cache misses for each segment's footer, chunks, dictionaries and bucket bounds.
A shard's last hour has about 260 segments. Each spans 75 s, because it also holds the lines that were up to a minute late. Later lines form segments that span 9 minutes or more.

## Design

A run is up to 12 segments of one index, shard and unit, each of at least 4 MiB or 32,768 rows and at most 5 minutes. Its rows are numbered one segment after the other, and a byte per row gives each one's millisecond.

- A run has the same indexes as a segment. They give a total and one date histogram. Hits and other aggregations come from the segments.
- They are built on the background pool, after 8 searches of a column (4 for words). Until then the members are scanned, and build no index of their own.
- A cell is one plan's result without hits for a whole run, of any aggregation. It comes from the run's indexes, or from merging the members' cached results.
  Only the tenant with the most bytes loses a cell. `--result-cache-mb=0` turns cells off.
- A filling cache drops the indexes of old rows and of members, then those of the oldest runs ([cost-gates.md](cost-gates.md)).

The seeded test in `crates/dunlin-searcher/tests/search/runs.rs` failed when each of these rules was removed alone:

| Rule | Event that needs it |
|---|---|
| A search counts only the members for which it has a task. | Merge, expiry, takeover, an old point in time |
| A cell's key has the plan, the members' ids, and their last deletes (three rules). | Mapping change or alias filter; merge; delete or overwrite |
| Deleted rows are subtracted from the run's counts. | Delete, overwrite |
| A counted member merges only hits, caches them under a key of their own, and is not offloaded (three rules). | A search for hits |
| A bound inside a millisecond that has rows makes the members scan. | `date_nanos` |
| A run with `_doc_count` answers no histogram. | Weighted rows |

The first version of the test missed the rules on ids, offloading and milliseconds. The simulator runs with runs of three segments.

## Measurements

The data and searches of `dunlin-bench scale last-hour --sparse`, with all processes on 4 cores of a Xeon virtual machine whose load average was 20 to 75. The build had no link-time optimization.
A temporary patch turned each part off, raised the unit's row limit to that of 8 cores, sent one search at a time, and started a new searcher on the same data for each figure. The oracle accepted every checked answer.

| CPU ms per search, 36 M rows, 2 searcher cores | With runs | Without |
|---|--:|--:|
| The mix, seconds 20 to 50 of a searcher; alternating | 3.26, 3.71, 3.10 | 4.06, 4.57, 5.04 |
| The same with runs and without cells | 3.40 | |

The data aged meanwhile, which adds rows to multi-day searches. The next figures come from one searcher with twice the index memory, in which the requests alternated between both paths. Their answers were not checked.

| CPU ms per search, 36 M rows | With runs | Without |
|---|--:|--:|
| Newest lines with a new value, over 5, 15 and 60 minutes; three runs | 3.80, 4.02, 3.64 | 6.62, 6.18, 6.03 |
| Those over 60 minutes | 4.29, 5.18, 5.10 | 10.4, 9.9, 10.1 |
| Those over 5 minutes | 3.44, 3.35, 2.87 | 3.72, 3.48, 3.16 |
| The same searches without hits | 2.21 | 4.77 |
| Repeated panels: the gain of cells by themselves; 124 searches | 3.00 | 3.26 |

**The target of 5 ms at 144 M rows is missed.** One cluster of that size, with 168 M rows by the end of its preload, ran before the members stopped building indexes for their hits.
The mix cost 15.6 ms with runs and 20.2 ms without in a searcher's first window, and 11.7 ms both ways in its second. The index cache was full, and about 3 ms came from multi-day searches of aged rows.
So four times the rows still cost over three times as much. No larger size was run, and the gain of omitting the dominant value was not measured by itself.

## Costs

- A run's indexes took 26 bytes per row for this mix, and segments' indexes about 8 more. A searcher with 16 GB of cache has 37 at 144 M rows and 20 at 275 M, where it will lack projections.
- Building all of them took about 160 ns per row of wall time on the busy machine, once per replica.

## What remains

| Cost for each shard | Evidence |
|---|---|
| About 30 segments are in no run: fresh ones, late ones, and the newest large ones. | A count over 5 minutes costs 1.8 ms, and one over 60 minutes 2.9 ms. |
| A panel's refresh executes 27 segments: new ones, merged ones, and those that its start cuts. | A panel costs as much over 5 minutes as over 60. |
| Hits are collected on every shard. | |

## Matching rows

A run used to give only counts. Its members evaluated the query again for their hits, so a rare value made all of them scan, and for any other aggregation they needed indexes of their own.

A run now hands each member its matching rows, and a member without any gets no job. If hits are ordered by time, the first member with enough matches bounds their times. That narrows the members' jobs,
and thereby their keys in the result cache, and older runs only count. A clause without an index leaves a superset, which the member tests. A panel whose members' results are mostly cached skips the run.

With one match in 2,700 rows, the test's search executes 20 of 240 segments. [column-indexes.md](column-indexes.md#bitmaps-in-place-of-projections) has the times, which are not separated from those of the bitmaps.

Rows were first numbered by millisecond across all members, so that a bucket was one range. That order took 8 bytes per millisecond and 12 for each change of segment, and converting matches
back took 2.5% of a small `tenth` tier's CPU, more than finding them. Now each member has its own bucket bounds. A search can also omit any member, so a run survives when its oldest members leave a shard unit.

## Time cells

The first design cached a result for each interval of time up to a sequence watermark, so that merges would invalidate nothing. It checked a cell by its count of live rows, and split a search into outputs with canonical keys.
The commit "Record the result cache by time cell" has it as a patch. Its seeded test was never run.

It measured 3.40 ms against 3.64 ms before it, at 36 M rows over 90 s, once each and 20 minutes apart, which is within the noise. It was dropped for reasons that were derived, not measured:

- Each new segment overlaps 4 cells of a 5-minute range, and each late one all 18. A refresh scans each overlap apart.
- It does nothing for the 45% of searches that have a new value, which were the larger cost.
- It needs all of a shard's segments on one node, so the per-segment result cache would have stayed for slots.

That cache also stays beside the cells of runs, for the segments outside them. A cell's key still depends on the order of clauses and on the page size.

## Mistakes

- A condition on `node07` counted as an identifier look-up, which used no run. Those searches built per-segment indexes, the cache filled, and the runs got no projections. The gain was 7% until a log of each build showed it.
- Members built indexes to find their hits, which duplicated their run's.
- Two conditions on one column built a projection of that column onto itself.
