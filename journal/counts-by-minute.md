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
| A chunk that the summary locates | Not built. It avoids the footer, but changes every manifest entry. The measurements show that the target needs it. |
| Totals without a histogram | No. Postings already count one condition without a row. |

## Measurements

`scale cold-day` with the development profile on three shared cores, one run each. The figures are bytes read per row, and include duplicated reads.

| Rows | Version | Errors per minute | Rare word |
|--:|---|--:|--:|
| 4 M | No counts | 10.6 | 2.97 |
| 10 M | Counts | 4.92 (samples of 8.1 and 1.7) | 2.52 |
| 25 M | And no filter chunk for a counted word | 1.85 (1.5 to 2.4) | 2.35 |

**The target is missed**, and 100 M rows were not run. No run isolates a change at one size.

- The first version loaded a filter chunk of each segment for the word in `level:ERROR`. A histogram now reads the footer first, which costs a histogram of a rare word one more round.
- The sample of 8.1 scanned its columns. Its groups spanned about 25 minutes, so its column probably did not fit the budget of a byte per 32 rows.
- Both searches have about 1.35 bytes per row in common that grow with the rows. That is probably the footers of these wide lines, each read twice while the hedge budget lasts. It was not measured directly.
  The guess had been 0.04 bytes per row, from lines with 30 columns.
- Compressing footers was not tried. The merge policy bounds a merge's memory by their stored length.

`segment_bench` on 1 M lines of the reference corpus, in release builds that alternate on a busy machine. Format 5 has the counts and the [new filter keys](filter-words-and-numbers.md).

| | Format 4 | Format 5 |
|---|--:|--:|
| Stored bytes per line | 54.5 | 54.4 |
| Segments of 10,000 rows, ns per line | 910, 1,213, 943 | 930, 1,248, 1,201 |
| One segment, ns per line | 1,010, 1,402, 1,090 | 1,130, 1,090, 1,234 |

The best runs differ by 2% and 8%, which is less than the noise.
