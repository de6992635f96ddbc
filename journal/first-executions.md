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

## Left by the first round

- Counts by message are 1.3 times OpenSearch, which counts global ordinals. Dunlin still rebuilds each matching message, at about 200 ns. Counting by template and variables would need their text only for the returned buckets and their ties.
- Counting user ids waits for one cache miss per row, in an array larger than the second-level cache.

## A second round

The first 240 steps of `scale` on 20 M rows were replayed on a new searcher with 4 cores. Index builds had about 30% of the samples and the kernel 11%. Later steps cost a third less, mostly in groups with children.
The machine had a load of 65 to 150, and a scalar increment of a counter took about 1 ns. So each change removes scalar work per row.

The figures are CPU ns per row for one repeated search of all 20 M rows, from two alternating pairs of builds without link-time optimization. The changes were built together, and each row names a search that mainly uses its change.

| Cause | Change | Search | Before | After | Cost |
|---|---|---|--:|--:|---|
| 4 bytes per counted integer, and 8 per listed one | One byte with a carry into the map, and 4 | Top users | 8.7, 10.1 | 4.4, 5.0 | A count above 255 has an entry in the map. |
| Selected rows were hashed and then sorted by key | Frequent keys are extracted by vector compression | Hosts over time | 7.4, 7.6 | 4.5, 4.9 | It needs AVX-512. Other CPUs sort more rows than before, which was not measured. |
| A division per value | Multiplication with Markstein's correction, which rounds alike | Percentiles over time | 3.4, 3.7 | 2.5, 2.8 | |
| Each bucket built and sorted a set that the merge turned into registers | Mostly new hashes are only listed | Distinct users by status | 9.7, 11.7 | 7.2, 8.2 | Up to 16 listed hashes per member of a set |
| Terms were compared as 128-bit integers | 64-bit words | Top pods | 3.3, 3.8 | 2.5, 2.7 | |
| Every repeated message was compared | Sums by hash bound the counts, and only the candidates' text is read. Measured alone. | Top error messages | 7.3, 10.0 | 6.4, 6.0 | A wasted pass if no message stands out |

Three changes have no figure of their own:

- A build of a coded column counts and converts per stored code. Its functions fell from about 15% of the samples to about 9%.
- A condition on pods used hashed postings, which compare each candidate, at 70 ns for each row of a busy pod. Columns of up to 8 bytes per row now share the aggregations' index, and a frequent value is scanned.
- A pass of an aggregation that cannot restart begins on the pool. The I/O thread's share of the largest search fell from 12.0, 11.7 and 12.1% to 10.1, 10.1 and 9.8%.

`scale last-hour --sizes 20000000 --searcher-cores 4` then ran on release builds, alternately. The later build also has that day's changes to caches and warming.

| CPU ns per row | Before | After |
|---|--:|--:|
| The first 240 steps, two pairs | 3.93, 3.50 | 3.67, 3.53 |
| 960 steps, one pair | 2.76 | 2.17 |
| Their distinct counts; percentiles; counts by a field; by message | 6.12; 5.28; 2.90; 4.65 | 4.36; 3.95; 2.13; 3.65 |

So the first 240 steps gained almost nothing, although their replay had gone from 4.14 to 3.06 before the changes to warming. Numeric ids rose from 0.2 to 2.0 ns, and counts by message from 5.3 to 7.0.
The ids' excess has the same sum over 960 steps, so it is paid once. The guess is that bytes which warming loaded before the first step are now loaded during the steps. That was not confirmed.
The speedup of the largest search could not be measured, since other work took most of the cores. In `compare --drill-down`, counts by message went from 1.30 to 2.18 times OpenSearch, in separate runs.

### What failed

| Attempt | Result |
|---|---|
| Transparent huge pages from the start | Page faults fell from 915,000 to 4,000, but the steps took 1.07 and 0.95 times the CPU, and the process 10% more memory. A fault's time is mostly the first touch of the memory. |
| No result cache, on the guess that results which nobody reuses cost page faults | 2.94 and 2.92 ns per row, against 2.86 and 3.06 with it |
| Starting the first pass on the pool too | The I/O thread's share fell to 8%, but every worker then makes the attempt that fails. The search took 0 to 35% more CPU. |

The profile is now flat, with no function above 4%. The target of 2 ns needs dictionaries that segments share, since each segment's 5,000 pods are hashed or merged again, and fewer builds in a searcher's first minutes.
