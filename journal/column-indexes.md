# In-memory indexes of searched columns

## The problem

A search that nobody has run before opened every row group in its range and scanned it. The mix cost 50 ms of CPU at 144 M rows, in proportion to the rows ([baseline](scale-baseline.md)).
Most of that was the newest lines with a filter, a date histogram and an exact total. Only the newest segments supply hits, so the others need only counts by row range.

## Design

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
