# Counts by minute in the footer

## The problem

Errors per minute over a day read 4.7 bytes per row with empty caches ([baseline](scale-baseline.md)): the time column and the filtered column of every row group. The target is 0.2.

## The design

Each group's counts by minute, and by the value of its columns with few values, are in the footer ([format](../docs/segment-format.md#counts-by-minute)).
The query is evaluated once for each value, and once for a row without one, so negations, ranges and every mapping work.

| Option | Decision |
|---|---|
| Per segment | No. A merge copies groups, and one deleted row or a cut by the time range would make all of it useless. |
| A chunk of its own that the footer locates | No. It adds a round, and the footer is read anyway. |
| A chunk that the summary locates | No. It changes every manifest entry, and footers proved small. |
| Totals without a histogram | No. Postings already count one condition without a row. |

## Measurements

`scale cold-day` with the development profile on three shared cores, one run each. The figures are bytes read per row, and include duplicated reads.

| Rows | Version | Errors per minute | Rare word |
|--:|---|--:|--:|
| 4 M | No counts | 10.6 | 2.97 |
| 10 M | Counts | 4.92 (samples of 8.1 and 1.7) | 2.52 |
| 25 M | And no filter chunk for a counted word | 1.85 (1.5 to 2.4) | 2.35 |

No run isolates a change at one size.

- The first version loaded a filter chunk of each segment for the word in `level:ERROR`. A histogram now reads the footer first, which costs a histogram of a rare word one more round.
- The sample of 8.1 scanned its columns. Its groups spanned about 25 minutes, so its column probably did not fit the budget of a byte per 32 rows.
- Both searches have about 1.35 bytes per row in common that grow with the rows. That is probably the footers of these wide lines, each read twice while the hedge budget lasts. It was not measured directly.
  **That was wrong**: decoded footers had 0.03 bytes per row.

### Fixed costs and costs per row

A temporary log of every read and every scanned group showed the causes.

| Cause | Kind | Change |
|---|---|---|
| Empty minutes and the most frequent value used up a group's budget, so groups with a gap in time had no counted column. | Per row | Neither is stored. |
| A status has over ten values, which did not fit in a group of 10 minutes or more. | Per row | The budget is at least 96 bytes per minute, up to a byte per 8 rows. |
| A segment with one row of the last hour was scanned whole. | Per row of those | Counts are used at any age. |
| Each group that the range cuts read 98 KB of timestamps, 33 KB of codes and 71 KB of postings. | Fixed | It loads no postings. |
| Every small read is sent twice. | A factor of 2 | None: it saves 29% of each round. |
| A rare word's four hits read their whole groups. | Fixed, 15 to 35 MB | None |

Release builds, `scale cold-day`, one run of 6 or 8 searches each. The bytes per row include second copies and whatever else the new searcher and the indexers read.

| Rows | Errors per minute: before, with the first change, with all | Rare word: before, with all |
|--:|--:|--:|
| 10 M | 2.23 (one search), 2.18, 1.13 | 2.91 (one search), 2.53 |
| 25 M | 1.58, 1.42, 0.177 | 1.94, 0.70 |
| 100 M | not run, not run, **0.095** | not run, **0.40** |

Both targets are met at their size. Nothing changed for the rare word: its cost was mostly fixed.
At 10 M rows the searches' own chunks were only 0.15 and 0.58 bytes per row. The rest is second copies and background reads, which vary: with one build, a rare word at 25 M read 1.02 and 1.85.

Derived from the line through 25 and 100 M rows, errors per minute read 0.07 bytes per further row and a rare word 0.30. That is 0.4 and 1.7 GB for a day of the largest index (5.5 billion rows),
and 120 and 550 GB for all 900 TB (1.8 trillion). Second copies are half of that, and their budget would end them at such sizes.

### Ingest

`segment_bench` on 1 M lines of the reference corpus, in release builds that alternate on a busy machine. Format 5 has the counts and the [new filter keys](filter-words-and-numbers.md).

| | Format 4 | Format 5 |
|---|--:|--:|
| Stored bytes per line | 54.5 | 54.4 |
| Segments of 10,000 rows, ns per line | 910, 1,213, 943 | 930, 1,248, 1,201 |
| One segment, ns per line | 1,010, 1,402, 1,090 | 1,130, 1,090, 1,234 |

The best runs differ by 2% and 8%, which is less than the noise.
