# The speed of the less common features

## The problem

The six shapes of `dunlin-bench compare` had been tuned, and nothing else had been timed. `time_features.py` times 75 features beside OpenSearch
and checks the answers. Figures here are CPU milliseconds per request on 2,000,000 lines, on a machine with a load average near 100 on 32 cores.
Each is one round, and the same build varied by up to a third, so only large changes mean anything. [feature-runs.md](feature-runs.md) has the
alternating rounds.

The first table flattered Dunlin: after 4 CPU-seconds per feature, OpenSearch needed 51 ms for a `query_string` that later took 10. A ratio of 1.5
in that table was a loss, so we treated everything below 2 as one.

## What each change gained

The changes touch different features, so each row is that change alone.

| Feature | Change | Before | After |
|---|---|--:|--:|
| BM25, one word | A score bound per row group, scores per template, statistics from postings | 45.8 | 3.8 |
| BM25, three words | The same | 53.5 | 6.6 |
| Wildcard, regexp and fuzzy on text | Search the dictionary's bytes for a required substring | 8.5, 9.2, 6.7 | 1.5, 1.5, 1.3 |
| Sort by an id | A range of a sorted dictionary is a binary search | 16.2 | 6.1 |
| Sort by an id, by a number | Narrow the rows in parts that grow threefold | 6.1, 4.9 | 3.6, 3.3 |
| `composite`; by time | Split rows by code, one source at a time, in place of a hash look-up per row | 14.1; 36.8 | 4.6; 2.2 |
| `cardinality` of ids | Read each code once, in dictionary order | 14.3 | 6.2 |
| `histogram` | A direct-mapped cache of intervals | 5.6 | 4.7, which is within the noise |
| Range, sort and histogram on a second date field | Binary search in a dictionary that is in time order | 316 | 7.7 to 9.9 |

**Score bounds by template.** The usual bound of a disjunction is the sum of its terms' maxima. In logs the words of a query often belong to
different templates, so no line reaches that sum and nothing would be skipped. All lines of a template have one score, so the bound is a vector by
template and is exact. It must be exact to the bit: thousands of lines tie for the best score, and a group can only be skipped if its bound equals
the worst hit's score. The bound therefore repeats the scorer's operations in the same order. A bound that was 10% too low passed all random tests,
whose scores are far apart, so there is a test with scores that rise slowly.

**A second date field.** We added this feature last, on noticing that Vector calls its time field `timestamp`. It was the worst by far: every
value was parsed on every search. Three designs:

| Design | Why not |
|---|---|
| Store a number beside each date string | 4 to 8 more bytes per distinct value, and a second representation in every reader |
| Treat `timestamp` as the row's time if `@timestamp` is absent | The only one that also skips segments, but an index can mix both kinds of line, so a query could not rely on it |
| Mark a sorted dictionary whose byte order is time order (chosen) | It still opens that column in every row group |

Byte order is not time order within a second, because Go and Rust loggers trim the fraction (`.1Z` follows `.15Z`). The mark only promises whole
seconds, and the two boundary seconds are tested value by value.

## What is still slower

BM25 of one word over all time takes 2.2 ms against 1.0, and 7.5 against 2.3 over all fields. The profile is flat, with no function above 7%: about
17 µs per row group in each of two passes. Removing the second pass would reach about 0.7 of OpenSearch's speed (an estimate), so it was not built.
Only term statistics stored per segment would win, and they would add to every segment for a search that log users rarely send without a time range.
