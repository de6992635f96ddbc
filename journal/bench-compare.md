# Comparing with OpenSearch and ClickHouse fairly

## Problem

The machine's speed drifts twofold within an hour, and a peer that is badly configured makes any ratio meaningless. The comparison has to be one that the peers' own users would accept.

## Decisions

**Alternate everything, ingest too.** The corpus is sent in three slices, and each engine takes a slice and settles before the next engine starts.

**Two ClickHouse schemas.** No one schema is its best at everything. At 2 M lines, one round:

| Schema | Lines per CPU-second | Bytes per line | Phrase counts per CPU-second |
|---|---|---|---|
| Text index, Bloom filter on trace ids | 141,000 | 43.4 | 4.3 |
| Also token positions, inverted trace ids, 2,048-row granules | 102,000 | 59.8 | 288 |
| OpenSearch, for reference | 14,000 | not settled | 158 |

Earlier measurements had only the first schema and so named OpenSearch the best peer on phrases. With positions ClickHouse is 67 times faster and takes that place. Using only
the second schema would have flattered Dunlin on ingest instead, so both run and each target uses the better. The smaller granules and the inverted trace ids gained nothing on the other five shapes.

**Only words that both tokenizers agree on.** `users.updated` is one token in Lucene and two in ClickHouse. Any word that occurs inside such a token is left out of the
queries, which leaves 30 error words and 52 phrases. With that, all four engines gave the same answers.

## What went wrong

- **OpenSearch's size was 294 bytes a line, not 178.** It keeps the inputs of its last merges until the next flush. It is now flushed again after it is idle.
- **A warm-up of 12 s of wall time was not enough on a busy machine.** OpenSearch's trace look-ups rose from 415 to 718 to 952 per CPU-second over the three rounds, and its first ingest round
  was the slowest. The warm-up is now 90 CPU-seconds per shape, and 500,000 lines that are deleted again.

## First figures

3 M lines, 4 cores, a machine with a load average of 60 to 100, and the short warm-up, so **the ratios to OpenSearch are too high**. Per CPU-second, total over three rounds:

| | Ingest | a | b | c | d | e | f | Bytes per line |
|---|---|---|---|---|---|---|---|---|
| Dunlin | 168,900 | 1,825 | 230 | 2,517 | 251 | 315 | 16.1 | 48.1 |
| OpenSearch | 9,000 | 140 | 68 | 672 | 144 | 72 | 8.3 | 178 |
| ClickHouse, the better schema | 86,900 | 43 | 7.6 | 31 | 10.5 | 90 | 7.0 | 43.5 |

With empty caches, shape b took 810 ms (106 GETs, 33 MB) and shape c 486 ms (36 GETs, 4.9 MB), as medians of 7.

With the longer warm-up and a later Dunlin (aa2fdd8), the ratios to the best peer went from 13.1, 3.4, 3.8, 1.7, 3.5 and 1.9 to
6.5, 2.7, 1.5, 1.4, 4.7 and 11.0. The warm JVM doubled OpenSearch's rate on a, b and c. The geometric mean stayed at 3.5, because
percentiles became six times faster meanwhile. Shape c costs about 10 µs in the query engine and 490 µs in all, so its
miss is nearly all the fixed cost of a search.

With the changes of `postings.md`, `allocator.md` and `cold-search.md` (446c551), the ratios were 6.6, 4.7, 2.8, 4.1, 15.2 and 20.2, and their geometric mean 6.9.
The machine was faster in that run: OpenSearch's own rates were 1.2 to 1.9 times those of the one before. Shape a's ratio therefore did not move, although its CPU
per search, alternated with the old binary, had fallen from about 600 µs to 380.

## A default cluster, and the previous version

`compare` now also runs `dunlin dev` (seven nodes and a balancer, whose CPU all counts) and another binary in the same rounds. docs/performance.md has the run of d95129d.

The dev cluster's ratio depends on the run. With the corpus sent at once, in one round of 3 s (ca972d8), it did 4,120 trace look-ups per CPU-second against OpenSearch's 1,790, and 1,490 of shape d against 402.
With three slices and rounds of 1.2 s (d95129d) it did 2,385 against 1,854, and 1,109 against 772. The cause of that difference was not established.
In a profile of shape c, the balancer had 13% of the CPU, the kernel 29%, and a search made 0.6 calls to another searcher. No function of Dunlin reached 2%.

Figures of 0.1.0 that the manual no longer has: its ratios to the best peer on a busy machine were 6.6, 4.7, 2.8, 4.1, 15 and 20, and 1.9 for ingest. The same binary had 8.9, 5.8, 2.4, 2.7, 6.3, 19 and 1.7 in the new run.
