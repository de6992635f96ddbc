# A row scan for deletions and tests

**Problem.** Misnumbered letter pairs made a word match 0 of 300 lines, and a deletion by its negation removed them. The tests' plain scan read the same pairs,
stored filters, postings and templates, and no test combined the cluster's paths with rich data.

**The row scan** (`scans_rows`) converts and tests each stored value. It also tests each row's time and id, and uses no cache, index, filter, count or bound.
It still shares the plan, the dictionaries, the merges and BM25's statistics, which only the oracle of `dunlin-query` checks.

## Deletions

| Option | Outcome |
|---|---|
| Scan every row | Not built. Each page of 10,000 would read the searched columns of its whole time range, also for one id among a billion lines. |
| Verify every match of a segment | Not built. A segment of a million matches would be verified once for each of its 100 pages. |
| Verify each page's hits, and scan a segment if one fails | Chosen. The cost follows the deleted rows. |

Stored filters and id directories still choose the candidates, so a fault in them could make a deletion remove too little, but not too much.

Milliseconds for 500,000 lines on 4 shared cores, three alternating runs. The new build had no LTO. With 2,000 lines, both took 83 to 118 ms.

| Deletion | 0.5.0 | Verified |
|---|---|---|
| A keyword, 100 lines | 221 to 239 | 208 to 230 |
| A word in any field, 50,000 lines | 825 to 890 | 960 to 1,045 |
| Two negated words in any field, 429,900 lines | 7,041 to 7,449 | 9,188 to 9,825 |

## The differential test

| Option | Outcome |
|---|---|
| The searcher's test cluster, on a paused clock | Its mock owner has no first values or directories, and ES\|QL and the spellings of times need the API. |
| Two clusters | Twice the writes, and their ties and merges differ. |
| Five production nodes in one process, whose indexer sends every search as a row scan | Chosen. A seed takes 8 to 18 s on 4 cores, for 600 requests that each run four times. |

`Shortcut` lists the paths. The test fails if one was never taken, or if the row scan took one. ES|QL's reference has `LIMIT 10000` before its stages, which prevents every pushdown.

- With the letter pairs' fix undone, its two default seeds had 32 differences.
- Its first 10 seeds found three known faults of ES|QL's pushdown. 120 further seeds found one more bug (`bugs/invalid-inner-aggregation-gets-200.md`), five times.
- Half of the seeds reached no run, as the counters showed. Smaller merges did not help: an index that is not searched gets one segment for many bulks, which spanned over a member's 5 minutes. A count now follows each bulk.
- It has no faults and no generated ids, and forces no restart of a search that turns out heavy.
