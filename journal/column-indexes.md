# In-memory indexes of searched columns

## The problem

A search that nobody has run before opened every row group in its range and scanned it. The mix cost 50 ms of CPU at 144 M rows, in proportion to the rows ([baseline](scale-baseline.md)).
Most of that was the newest lines with a filter, a date histogram and an exact total. Only the newest segments supply hits, so the others need only counts by row range.

## The first design

[Bitmaps](#bitmaps-in-place-of-projections) have replaced its codes, postings and projections for conditions.

A searcher builds indexes that span a segment (`dunlin-segment/src/index`). They depend only on its bytes. Conversions and deletes apply at search time, so nothing invalidates them.

| Index | Answers | Bytes per row, by its layout | Assumed build cost, in scans |
|---|---|--:|--:|
| Values: one sorted dictionary, and a code per row | Keywords, number ranges, and any test on up to 255 strings | 1, 2 or 4, and the dictionary | 8 |
| Words: a code per token sequence, with all tokens that have a digit equal | Words and phrases without digits | the same | 4 |
| Hashed postings, verified against the stored value | One string or integer among very many | 4.2 | 8 |
| Postings: rows by (code, row) | Counts by row range without reading a row | 2 | 4 |
| Projection: one column's codes in the order of another's postings | Further conditions, by a sequential scan of only the first one's rows | 1, 2 or 4 | 3 |

- A query becomes an unevaluated conjunction, whose cheapest condition drives. Excluded and deleted rows are counted apart and subtracted, so `common AND NOT rare` costs the rare value's rows.
- A total, alone or with one date histogram without children, reads only timestamps. For hits and other aggregations, the indexes give the scan its matches.
- A clause without an index makes the result a superset, which the scan then tests.
- Each absent index counts the rows scanned in its place. Its threshold lies between one scan and twice its cost, by a hash of the segment's id, so that no single search builds all segments.
- A build runs within its search, on chunks that are in memory. It never causes a read.
- A full cache refuses builds. It evicts only segments idle for 5 minutes, and those of a tenant that holds more than the builder would.

## Measurements

`dunlin-bench scale last-hour --periods 2 --searcher-cores 2`, with all processes on 4 cores of a busy Xeon virtual machine. The oracle accepted every checked answer.
"Before" is ec56f24a. "After" is d0261485 with these indexes, so **it includes that commit's larger result cache**. The indexes' gain by itself was not measured, nor any size above 16 M.

| CPU | Before | After |
|---|--:|--:|
| Sparse mix, 16 M rows, ms per search; one run after the other | 4.57 | 1.92 |
| The same, both clusters at once | 4.99, 5.04 | 2.44, 2.49 |
| The same over 120 s, partly under `perf` | | 2.51 |
| Default mix, 8 M rows, ms per search; both clusters at once | 6.84 | 3.38 |
| Drill-down steps of that run, ns per row: add a value | 1.85 | 2.61 |
| Exclude a value | 1.89 | 2.59 |
| Zoom | 2.32 | 2.94 |
| A word in any field | 3.55 | 5.00 |
| Distinct counts | 141 | 186 |

The drill-down steps were 1.3 to 1.4 times slower in that one run. Distinct counts slowed as much, and filters are little of their cost, so contention between the two clusters is a likely cause.
Builds are another: a column that is filtered only a few times can cost up to twice its scans for each index. The two were not separated then; [first-executions.md](first-executions.md) found a slow build.

The profile of the sparse mix is now flat. `match_range_avx512` has 1.9% of the samples, cache look-ups 3.4%, and no symbol over 3.8%. What remains is a fixed cost per segment, so the cost
should still grow with the number of segments. [Runs](runs.md) divide that.

## Rejected without a run

- **A cached row list per condition.** It needs no new matching code, but a new value gains nothing.
- **A dictionary for every column.** About 35 bytes per row for distinct strings, against 4.2 for hashed postings.
- **Words of every column, for a word in any field.** Tokenizing a column of ids costs an estimated 20 such searches. [Letter pairs](first-executions.md) now rule most columns out.
- **Evicting the least recently used.** A working set slightly above the limit would be rebuilt in a cycle.

## Mistakes

- An empty term became two adjacent token separators, which matched between dictionary entries. The seeded comparison with the oracle found it.
- A preempted build reset its counter, so one of over 20 ms would never have reached the CPU pool.

## Bitmaps in place of projections

Searches of the default data filter on 12 columns. Their codes alone take about 22 bytes per row, postings another 22, and projections need an index for each of about 120 pairs.
So the cache was always full, and most conditions scanned or gathered codes ([cost-gates.md](cost-gates.md)). These options were calculated for that mix, and only the last was built:

| Option | Bytes per row | Bytes read per row and search |
|---|--:|--:|
| Codes only | 22 | 3 to 4 |
| Bit-sliced codes. A word is a set of many codes, which they answer badly. | 14 | 2.4 |
| Bitmaps and lists by code, without codes | 21 | 0.3 |

- A code with over a 32nd of the rows has a bitmap. The others have lists of 16-bit rows, by block of 65,472 rows and then by code, so a range of codes is one slice of a block.
- A column of numbers also has a cumulative bitmap for each eighth of its rows. A bound is the nearest of those, corrected by a list of a 32nd of the rows on average.
- A condition is the exclusive or of its bitmaps and lists, or of its complement's. A conjunction is evaluated block by block in the first-level cache.
- Hashed postings of integers whose range fits their 21 to 27 stored bits compare no stored value. Before, one user in seven was too frequent for them, and the whole run was scanned.
- A run has letter pairs too, so it answers a word in any field.
- Only aggregations still get a code for each row.

The figures include [the rows that a run gives its members](runs.md#matching-rows). One searcher on one core, with 1,500 MB of cache and 16 M rows in the hour, took the mix and the drill-down steps of
`scale last-hour` at 63 searches/s, one at a time. Multi-day searches were cut to the hour. A new searcher started on the same data for each figure, alternately, and seconds 40 to 70 count. The machine had a load of 60 to 100, and the builds no link-time optimization.

| CPU ms per search | Before | After |
|---|--:|--:|
| Newest lines, 60 minutes | 13.6, 13.9, 14.5 | 7.2, 7.3, 8.6 |
| Newest lines, 5 minutes | 3.7, 3.6, 4.4 | 3.1, 3.2, 3.4 |
| Their difference, ns per row | 0.67, 0.70, 0.69 | 0.28, 0.28, 0.35 |
| Drill-down steps: mean; median | 24.6, 27.2, 25.1; 8.0, 8.6, 10.9 | 17.5, 19.2, 19.5; 3.9, 3.9, 4.7 |
| All searches | 6.5, 6.6, 7.1 | 4.7, 4.9, 5.4 |
| Indexes, MB; the limit is 500 | 475, 465 | 425, 434 |

The third pair was not adjacent, and covers other seconds. Alerts, panels and look-ups did not change.

The estimate of 0.04 ns per row was wrong. A run's conditions take about 0.13 on this machine, where most of that is waiting for memory, and dictionaries, bucket bounds and builds take the rest.

**Projections were faster where they fitted.** The data of `--sparse` has five filtered columns. With 16 M rows and 2,048 MB of cache, one run each, the median search for an hour's newest lines took 3.2 ms before
and 4.8 after, and for 5 minutes 2.5 and 2.9. That is 0.05 against 0.13 ns per row, with 448 against 222 MB of indexes. The whole mix took 2.7 and 3.4 ms. The later build also had other changes, and 144 M rows,
where projections did not fit, were not run. Half of a condition's time is in its lists, so a cumulative bitmap for each 16th of the rows would gain some of it back, for another byte per row and column.

## Only often searched columns

Scans were counted without end, so every replica eventually indexed every column: 112 GB at `tenth`, beside an hour of 63 GB that did not fit. By calculation, the services from rank 6 on have 70% of the rows,
and their indexes save 0.15 of 150 cores. An index of 2 bytes per row saves about 0.4 ns per row and scan. With 2.7 GB for each core, it is worth its memory from about two scans a second.

Above a tenth of its capacity, the index cache now halves all counts every 10 s, so a build needs about 0.4 scans a second. Above 15%, it removes an index at a tenth of a scan a second, and a run's layout likewise.
Below those shares a single user's searches still get indexes. A segment's threshold now starts at the assumed cost of the build, and not at one scan.

On the searcher above, whose columns are all searched often, a search cost 4.4 and 4.7 ms with this rule, and the indexes had about 400 MB. The memory that it saves at `tenth` was not measured by itself.

## What remains

On that searcher no function has over 6% of the samples, and most costs are cache misses.

| Cost | Measured | Least, by its bytes or misses |
|---|--:|--:|
| A run's row, for newest lines | 0.17 ns | 0.06 |
| A segment outside runs; a shard has about 30 | 25 to 45 µs | 5 |
| A segment that a look-up rules out | 10 µs | 1 |

Prefetching the next block's bitmaps and lists changed nothing: their share of the samples went from 8.2 to 8.0%.

A look-up spends 13% of that in the working set, 22% on the reader, 15% in the chunk cache and 10% in the filter. A path without jobs would save about a third. One probe per run needs another copy of the filters, 8 bytes per row. Neither was built.
