# The first execution of a drill-down step

## The problem

`compare --drill-down` on 4 M lines had a geometric mean of 1.99 times the best peer (target 4). A rare word had 0.37, a numeric id 0.13 and counts by message 0.68 (target 2 each).
The smaller run in [large-terms.md](large-terms.md) had flattered all of them. A word without a field also slowed every later step of its drill-down, which keeps it as a condition.

## Changes

The figures are CPU ms per step, with the same 48 steps of a kind repeated on one warm searcher without a result cache. The machine had a load of 35 to 85 on 32 virtual cores, and its speed drifted
by about 30%. Each pair is one run before and one after, not alternated, with equal answers. A row with several changes gives only their sum.

| Cause | Change | Rows | Before | After | Cost |
|---|---|--:|--:|--:|---|
| A word in any field opened and scanned about 15 columns per row group, and no index answered it | `LetterPairs` lists each column's adjacent letters. The few columns that remain use their indexes. | 5 M | Word 11, mapped 24; rare word 4.4 | 3.8, 4.1; 0.9 | 104 bytes per column and segment, and more builds of `Words` |
| Keys of 5 to 7 bytes were compared one by one | An AVX-512 kernel | 5 M | Numeric id 19 | 11; about 1 with long numbers in the identifier filter | |
| Each segment filled a 4 MB array of user ids. Children sorted all rows by key. The second pass hashed every key. Distinct counts built a set that they then discarded. | Segments list rarely repeated integers. Frequent and selected keys are found by vector scans. Registers are tried first. | 5 M | Counts 15, distinct 35, percentiles 29 | 11, 24, 22 | A listed key takes 8 bytes per row in a cached result. A set of hashes takes 12 to 24 bytes for each, not 10 to 20. |
| Messages were rebuilt piece by piece, and hashed per segment and again per merge | Templates are rendered once per row group, and segments only append | 5 M | 39 | 28 | |
| Each row group's dictionary of pods or hosts was merged or hashed | Aggregations read the segment's index of values as one dictionary | 10 M | Counts 19, distinct 45, percentiles 36 | 14, 32, 31 | 2 bytes per row and column |
| Merges copied and hashed messages, most of which occur once | Merges share blocks. Equal terms are combined once, behind a filter of repeated hashes. | 10 M | 52 | 33 | Up to twice the memory of the distinct terms, and a serial last step |

`compare` then gave 5.40, and 4.98 with a mapping. [The manual](../docs/performance.md#efficiency) has each kind.

## Index builds made new filters slower

[column-indexes.md](column-indexes.md) left open whether builds slow drill-down steps. They did. `compare` repeats its steps, so it hides builds; `scale` sends each step once.
A fifth of the searcher's CPU was in `visit_words`: text with repeated entries was tokenized per entry, about 20,000 times per row group, although it has about 600 templates. Letter pairs and runs had made those builds more frequent.

`scale last-hour --sizes 8000000 --measurements drill-down --searcher-cores 2`, in ns per row in range. One run each, the last two under `perf`, at a load of 25 to 60:

| | Before this work | With the changes above | With one tokenization per template |
|---|--:|--:|--:|
| Add a value | 3.38 | 4.79 | 1.77 |
| Exclude a value | 6.07 | 8.96 | 2.45 |
| A word | 4.29 | 7.85 | 3.21 |
| All 240 steps (target 2) | 5.40 | 6.92 | 3.48 |

On 20 M rows and 8 cores, the fix took all steps from 8.23 to 5.55, also in single runs. Why that is above the figure for 8 M rows and 2 cores was not profiled; merges of the workers' results are a likely part.

The profile of 8 M rows is now flat. The kernel has 22% of it, much of that in page faults, and the builds that remain are about a tenth.

## Wrong guesses

- **That one result per worker made counts by message expensive.** A searcher on one core took the same 52 ms. The cost was cache misses on copies of the terms.
- **That a hash set may reserve for a whole batch.** It took 64 KB for 1,700 hashes, and a test of the memory limit needed 19 passes instead of 6.

## Not done

- Counts by message are 1.3 times OpenSearch, which counts global ordinals. Dunlin still rebuilds each matching message, at about 200 ns. Counting by template and variables would need their text only for the returned buckets and their ties.
- Counting user ids waits for one cache miss per row, in an array larger than the second-level cache.
