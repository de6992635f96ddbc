# Making segment reads, builds and merges faster

All figures are CPU time from `examples/segment_bench.rs` on 1 M lines of the reference corpus, unless stated. The
machine was shared and loaded: one binary run twice at the same moment differed by up to 1.6 times, and there were no
hardware counters. Versions were alternated, and ranges are the best and worst run. Compare only within a row.

## Fetching

Rebuilding a row reads 11 columns and their dictionaries. A hit cost 1.1 µs when rows were adjacent and 4.5 µs when
they were scattered, so the bound was cache misses, one after another. Two kinds were dependent loads:

- Each array was preceded by its length, so opening a text column jumped through ten of them. All varints of a section
  moved to one trailer.
- A string is reached through its ordinal, its offset and its bytes, and a message through two more steps. Rows are now
  written in batches of 16, and each step is prefetched for all rows and columns before the next is read. Shapes are
  compiled once per group.

The two went in together, and were not timed apart.

| ns per row, 3 runs | Before | After |
|---|--:|--:|
| Adjacent rows | 1,573 to 1,631 | 628 to 679 |
| 100 rows apart | 2,817 to 3,325 | 854 to 929 |
| 9,900 rows apart | 6,063 to 7,645 | 2,296 to 2,835 |

The trailer was expected to help filters too. It made no measurable difference to them (a word: 0.24 to 0.31 ns per row
before, 0.31 to 0.45 after).

Branch-free digit writing and exact 128-bit rounding for long floats changed nothing on the reference corpus (769 to
1,025 ns before, 745 to 990 after). With a 17-digit float in each line they gave 1,337 to 1,615 against 1,055 to 1,250.

## Searching text

| Change | Case | ns per row before | After |
|---|---|--:|--:|
| Scan the variable ids first, and align templates only if many entries remain | `500` in English prose | 19.7 to 21.3 | 0.09 to 0.21 |
| The same | `"status 404"` in English prose | 1.3 to 1.6 | 0.15 to 0.32 |
| Map positions to entries by branch-free binary searches, one hit at a time | `500` | 3.1 to 3.6 | 2.5 to 2.6 |
| Advance all those searches one step at a time | `500` | 3.7 to 7.0 | 1.8 to 4.1 |
| Accept a substring hit between two delimiters without tokenizing | `path:users` | 2.2 to 3.1 | 0.8 to 1.5 |

The guess that the CPU would overlap independent binary searches unaided was wrong. Even in lockstep this mapping is
the slowest part of a search for a number, and doubling the group size took the gain back (3.1 to 3.8 ns). A stored
entry index for every 64th variable would remove it, at the price of a format version.

A scan of one-byte ordinals costs 0.04 ns per row, or 25 GB/s, which is about what one core reads from the shared
cache. A word costs 0.1 ns per row for a little over 2 bytes, so it is near the same limit.

## Building

The parser predicts the text between two values from what followed the previous value last time, so a typical line is
split with one comparison per field. The first version built at 850 ns per line on a quieter machine, and its profile
showed mostly cache misses: on the source, and in the hash tables.

| Change, each on top of the last | Measure | Before | After |
|---|---|--:|--:|
| Prefetch the source two rows ahead | ns per line | 1,947 to 2,349 | 1,656 to 1,863 |
| Compare with a column's only value before hashing; reserve buffers | ns per line | 1,656 to 1,863 | 1,290 to 2,193 |
| Intern in batches of 64 with prefetched slots | Build time over validation time in the same process, 5 runs | 2.3 to 4.8, median 3.2 | 2.4 to 3.8, median 3.1 |
| The same, on 507-byte lines with more unique values | The same | 3.1 to 3.9 | 2.3 to 2.9 |

The second and third rows are within the noise. Dividing by an unchanged function's time in the same process was the
only way to see the fourth.

## Merging

The first version interned each dictionary entry when a row first used it: a mispredicted branch and a random read
per entry. Now it marks the used entries and translates them in dictionary order, and dense columns are scattered
straight to their rows. These runs include the second change of the previous table.

| ns per line, 2 runs | Before | After |
|---|--:|--:|
| 10 x 1,000 rows, adjacent | 765 to 852 | 474 to 481 |
| 10 x 10,000 rows, adjacent | 532 to 731 | 369 to 495 |
| 10 x 100,000 rows, adjacent (mostly copied) | 150 to 201 | 151 to 152 |
| 10 x 100,000 rows, interleaved | 1,203 to 1,448 | 979 to 1,152 |

Not tried: merging the sorted input dictionaries directly instead of hashing and sorting them again. Merges of inputs
up to 100 rows cost nearly as much as a build, since that is where messages are first tokenized.

## Cost on four data sets

```sh
cargo run --release -p dunlin-segment --example segment_bench -- FILE.ndjson
```

CPU time of one thread on a busy 32-vCPU AMD EPYC guest, with the system allocator: the best of three runs. The
worst runs took up to twice as long. All four data sets are synthetic but for the comments in the third. Only the
reference corpus was measured with postings, which add 2 bytes per line for each column whose values are all rare.

| | Reference corpus | Surge-like lines | English comments | 3 of 500 extra keys |
|---|--:|--:|--:|--:|
| Lines | 1,000,000 | 400,000 | 171,071 | 200,000 |
| Source bytes per line | 328 | 507 | 176 | 380 |
| Stored bytes per line, one segment | 55 | 67 | 66 | 101 |
| Stored bytes per line, 100-row segments | 143 | 154 | 90 | 309 |
| Validate, ns per line | 260 | 320 | 120 | 350 |
| Build one segment, ns per line | 1,450 | 1,410 | 2,780 | 2,520 |
| Build a 1-row segment, µs | 10 | 13 | 5 | 12 |
| Merge adjacent inputs of 1,000 rows, ns per line | 320 | 410 | 1,100 | 1,250 |
| Merge adjacent inputs of 100,000 rows, ns per line | 120 | 130 | 280 | 220 |
| Merge interleaved inputs of 100,000 rows, ns per line | 510 | 540 | 1,270 | 800 |
| Fetch 100 adjacent rows, ns per row | 420 | 740 | 780 | 2,390 |
| Fetch 100 rows spread over the segment, ns per row | 1,500 | 2,160 | 1,140 | 3,840 |

| Filter on the reference corpus | ns per row |
|---|--:|
| `level:error`, `status >= 500` | 0.04 |
| `message:timeout`, `message:"request completed"` | 0.1 |
| `message:500`, `message:"status 404"` | 1.5, 2.4 |
| `message:"api v1"`, which matches 41% of the rows | 3.8 |
