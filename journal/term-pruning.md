# Omitting the rare keys of `terms`

## The problem

Counts are exact, so every leaf sent every key. A search on one machine hides that, and earlier rounds measured only CPU. With 10 M rows on 8 leaves, the root received
21 MB for the top error messages and 8 MB for the top users. At 125 MB/s that is 170 and 65 ms on its link, and at 14 ns a byte 290 and 110 ms of CPU. Counts by message alone are 5% of drill-down steps.

[large-terms.md](large-terms.md) had rejected thresholds, because they prune nothing if counts are flat. That is true, but a part can see that its counts are flat, and then sends all as before.

## Design

A part omits its keys up to a bound that follows its own counts, and reports the bound. The root sums the bounds of the parts that did not list a key, which gives that key's largest possible error.
The result is exact if every key that could reach the last selected count has no error. For skewed keys one pass proves that.

| Case | What follows |
|---|---|
| A candidate is missing from some lists, as a message that began with the incident is | A second pass names the candidates, and every part reports their counts. |
| An unlisted key could be selected, or the second pass fails too | A pass without omissions. |
| The range starts before the last 65 minutes | No omissions: a repeated pass might read the store again. |

| Part | Bound | Condition |
|---|---|---|
| A response, with any children that are statistics | An eighth of the count at `size`, and at most a quarter of that at `2 * size + 16` | 32 KiB or more; smaller ones cost less than the risk of a pass |
| A row group's sorted dictionary, without children | A quarter of the count at a power of two above `size`, so that similar sizes share cached results | 768 keys or more, of which it lists under a quarter |

A row group decides on its counts by ordinal, so it never reads the strings of rare keys.

## Measurements

One thread ran the plans on 206 segments of 33,000 to 66,000 rows of the surge's busiest service, without in-memory indexes. It merged them as 8 leaves, and encoded, decoded and merged those as a root.
Old and new ran at the same time on one core of a machine with a load of 80 to 120, whose speed varied twofold. Times are CPU ms for 10 M rows, as the range of three such pairs. All results were equal.

| Change | Search | KB to the root | CPU ms |
|---|---|---|---|
| Responses omit keys | Top error messages | 20,709 → 38 | 87-92 → 53-69 |
| | Top users | 7,949 → 11 | 49-60 → 40-49 |
| | Top users over time | 7,961 → 23 | 55-57 → 61-75 |
| | Top pods | 1,364 → 34 | Unchanged |
| Row groups omit keys | Top pods | 34 → 22 | 52-77 → 18-29; cached results 42 → 1.4 MB |
| A single pass ends at 1,024 keys once its segments have had 512 KiB, not when their merge has | Top hosts over time, without omissions | | 154-185 → 60-65 |
| Distinct counts are sent as distinct hashes, or as registers in unary code. Their set lists its hashes. | Distinct users by route over time | 17,484 → 7,279 | 140-172 → 88-121 |
| Hexadecimal dictionaries are searched for a pattern's substrings | `*ateway*` in any field | | 734-848 → 35-43 |
| Sets of up to 16,384 codes are tested by permutations, not gathers | The kernel alone, ns per row at 8,192 and 16,384 codes | | 0.45 → 0.17 and 0.25 |

The CPU times leave out the transport. Two changes have no figure. The root's own segments get 3 ms to end a single pass before any leaf is called, and responses that have arrived no longer end it.

| Mean per drill-down step, one pair | Seed 1, 10 M rows | Seed 7, 3 M rows in 26 segments |
|---|---|---|
| Counts by message, KB | 8,267 → 175 | 2,951 → 120 |
| Counts by a field, KB | 415 → 17 | 290 → 14 |
| Distinct counts, KB | 891 → 233 | 1,050 → 424 |
| Percentiles, KB | 639 → 184 | 333 → 120 |
| All 480 steps, ns per row in range | 3.95 → 3.31 | 4.12 → 3.33 |
| Their p99, CPU ms | 148 → 96 | 54 → 39 |

No step repeated a pass, but the surge's keys keep their ranks over time. Real ones do not, and then a search costs two pruned passes.
On 1.5 M lines of the reference corpus, 53 fixed searches took 697 ms against 927. Its messages are nearly all unique, so their responses only halved. On 30,000 lines in 70 segments they took 259 against 252.

`compare --drill-down` on 1 M lines and one core, with that day's other changes, was 0.95 to 1.74 times 0.5.0 per kind, with overlapping rounds for all aggregations. Its hour is old, so nothing is omitted there.

## What failed

| Attempt | Result |
|---|---|
| A hash table over the first run of terms, in place of the merge join | 20 to 35 ns per term, as before |
| Leaving a segment's two runs unmerged; folding later runs into the first sooner; copying terms as padded blocks; prefetching dictionaries | Within the noise together. The first enlarged cached results by a third. |
| The permutation kernel with an iterator adapter in its loop | A closure has the function's target features and the adapter does not, so each table cost a call. Steps with a word took a third longer. |
| That kernel for 32,768 codes | 0.60 ns per row, against the gather's 0.46 |
| Omissions only from results with one type of key | One odd value made a whole response complete, and the differential test seldom reached an omission. |

## What remains

- Counting a 2-byte code takes about 0.5 ns, so 10 M rows need 5 ms for any `terms`. Top pods take 18. Top users take 40, since each row is listed, cached and counted in a 1 MB array.
- Each matching message is still rebuilt, at about 110 ns.
- A distinct count under 3,000 sends 8 bytes per value and bucket, which is most of the 7 MB above. Shorter hashes would weaken its exactness. One list of hashes per response would suit pods, but not users.
- Children of many keys take two passes after the failed one, and each evaluates the filter. A word in any field costs 3 ns per row without indexes, so such steps are the slowest, at 20 ns.
