# Lines with unbounded field names

## The problem

Lines such as `{"widgets":{"<id>":{...}}}` make a column for every value. A column under construction takes about 800 bytes, for a dozen
bytes of source. Builds and merges were bounded by source bytes and stored bytes only, and one record was always one build. Three
large bulks therefore exhausted an indexer, and then each successor that replayed them.

## Options

| Option | Verdict |
|---|---|
| A limit on an index's fields | Rejected: such lines must stay stored and searchable. |
| Rare fields share one column | Not built. It would store the fewest bytes, but every query path, the shapes and merges address a column by path and type. |
| Bound every step by its fields | Chosen. No query code changes. |

- **A build** ends a segment when its fields need 64 MiB, by an estimate that takes a few additions per row.
- **One document** cannot be divided, so it has a limit of 262,144 distinct fields. Only documents over 512 KiB are counted.
- **Footers share path prefixes.** 3 MiB of lines with 300 keys under one 2,000-byte key had 384 MB of paths. With unlimited sharing a
  footer's length would not bound its decoded size, so a path stores at least a 32nd of its bytes.
- **A merge** is bounded by the footer lengths of its inputs, which summaries already hold. A small segment's only chunk hides that length, so
  a segment with over 2,048 columns now gets a separate footer. That costs it one more round when cold.
- **Admission** counts the columns that a batch will add. Bounded builds are not enough: a refresh holds its output until the commit,
  and the output is several times the source. Feedback from finished builds would come after the backlog is acknowledged, and counting
  colons would overcharge ordinary lines. So one document per 128 KiB is compared with a table of recent paths.

## Results

`tests/operations/measure_write_limits.py`, one indexer on four cores of a machine that was busy with compilers. One run each; "before" is a release
build and "after" has `opt-level = 1`. The mechanisms were measured together, not one by one.

| Input | Indexer's peak before, MB | After, MB |
|---|--:|--:|
| 3 bulks of 30 MiB with ids as keys | 1,783 | 544 |
| 3 of 89 MiB | not run | 822 |
| 60 of 10 MiB | not run | 907 |
| 3 MiB with long paths | 1,256 | 228 |
| One document with a million fields | 851 | 34, refused |
| 16 documents of 5 M numbers | not run | 661 |
| 8 documents of 2.3 M distinct words | not run | 1,158 |

The first input took 22.6 CPU-seconds before and 10.5 after. No write to another index failed.
When the indexer was killed right after an 89 MiB bulk, its successor rebuilt those lines with a peak of 585 MB.

In three of four runs, one 89 MiB bulk got a 503 instead of a 429: the router repeated it with 3.6 s left, and the owner delayed it for 4 s. Such
a batch now waits 2 s, and two further runs had no 503 (802 and 791 MB).

Ordinary lines, in ns per line with `segment_bench`, in three alternated runs. The machine's noise is larger than any difference. The sampling
is not part of this benchmark; it scans about one line in 400.

| | Before | After |
|---|---|---|
| Validate | 219, 269, 208 | 295, 220, 227 |
| Build 1 row | 12,107, 10,587, 6,814 | 11,116, 6,851, 6,944 |
| Build 10,000 rows | 895, 1,337, 904 | 918, 896, 927 |

## What remains

- Builds were bounded only per job, so the last row above is four jobs. [They now wait for memory](build-isolation.md).
- A search without a field opens every column: 7 s and 1.4 GB on a searcher with 32 cores, for 9 M columns. One field takes 0.7 s.
- The table of recent paths ignores the index, so one wide document sent to thousands of indexes is underestimated.
- A segment of 0.1.0 with millions of columns is never merged with others, but is still rewritten whole when a third of its rows are deleted.
