# Admission by cost, and what a full hour of one index needs

## Problem

`hot-index` answered 5 of 574 and 182 of 4,300 searches a second ([runs](full-hour-runs.md)). Its metrics, and a listing of one searcher's tasks and indexes, showed six causes.

| Cause | Evidence | Change |
|---|---|---|
| A leaf's admission groups searches by their estimate, and one scan raises the cost of its whole group. So leaves refused what roots had bounded. | 89% of started searches were refused. | A bounded search is refused only behind a queue of 1 s. |
| The root counted calls, whose cost differs a hundredfold, and searches of over an hour bypassed it. | 5% of searches cover all rows. | All searches of a many-shard index pass one of three gates, by the measured cost of their class. |
| A refused leaf of a search over days fell back to a cold searcher. | Two of five searchers read 6 to 7 GB, and served 3. | The refusal is final. |
| A home's period of time assumed that a segment's span is its share of the hour. Late lines make it 5 to 10 times that. | By calculation, homes of up to 1.8 GB in caches of 3.1 GB. | A dense segment's home follows its sequence numbers. |
| Segments' own indexes filled the index cache before their runs had any, and a full cache evicted nothing. | 1.2 runs and 563 segments per search. | Members of runs, then projections, then the oldest rows lose their indexes. Builds run at the searches' priority while those queue. |
| A merge is final at 32,768 rows, but a run needed segments of 4 MiB. | At 3,700 lines/s per shard, most live segments had 3.3 to 4.0 MiB. | Either size suffices. |

Warming also counts only the memory that searched chunks leave. Its gain was not measured by itself.

## The gates

A class is a priority, a magnitude of the time range, and whether the search has aggregations or a field pattern. Its cost is the CPU time of all its leaves, plus loaded bytes at 70 MB/s.
Each gate admits 0.26 s of that per core. The cost counts only while requests queue and some searcher uses half of its cores. Otherwise searches wait for the store, and a bound only idles the tier.
