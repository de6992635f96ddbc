# ES|QL as one search

Searches found lines, but could not extract from them or compute on them. A second language had to keep the snapshot, caches and limits of `_search`.

## Decisions

None of the rejected options was built, so they have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where expressions run | One query clause (`Query::Computed`) and one aggregation (`AggregationKind::Table`), on dictionary-encoded batches | A new kind of request, which needs its own fan-out, caching and early termination |
| Where the schema comes from | The last search of the same indexes. Each search returns it again, and a changed plan runs again. | Listing fields first: a second round trip, on another snapshot |
| Comparisons on multi-valued fields, which are null | The index clause, then a computed filter that skips single-valued row groups | The clause alone gives wrong answers |
| Plain `STATS` | The existing aggregations. A key of another type, over 2,048 terms or an integer above 2^53 reruns it as a table. | Proving exactness beforehand, which the stored kinds cannot |
| Rows | Leaves select documents, and the receiving node runs the stages on their sources | Reading every column on every leaf |

## Measurements

`dunlin dev` in the dev profile, 1 M synthetic lines, the cluster and the client on 2 cores of a busy machine. Each query has a new literal in `WHERE bytes >= N`, so no result is cached.
Times are milliseconds: the range of three medians of 21 alternating requests, or of three single requests in the last three rows. No release build was measured.

| Query | ES\|QL | `_search` | Ratio |
|---|---|---|---|
| Filtered count | 2.24 to 2.62 | 1.14 to 1.34 | 2.0 to 2.1 |
| Average by one field | 12.4 to 13.1 | 10.3 to 12.2 | 1.1 to 1.2 |
| Count by minute | 1.98 to 2.13 | 1.23 to 1.33 | 1.5 to 1.7 |
| Newest 100 of one service | 1.10 to 1.14 | 0.82 to 0.85 | 1.3 to 1.4 |
| Top 10 by a number | 2.53 to 2.76 | 2.15 to 2.30 | 1.2 |
| Count by two fields, which is not lowered | 21.9 to 23.2 | 12.6 to 12.9 | 1.7 to 1.8 |
| `DISSECT`, then p99 by path; every message is distinct | 619 to 693 | | |
| The same with `GROK` | 463 to 553 | | |
| Count by `CATEGORIZE` | 511 to 555 | | |

The target of 1.2 is missed by four of six shapes. Nothing was profiled. The guess is that the computed filter opens its column in every row group, and prevents counting without
bitmaps. Recording in the stored kinds whether a path ever had an array would remove that filter. Extraction rebuilds each message. `CATEGORIZE` has since come to use the stored templates: see `journal/patterns.md`.
