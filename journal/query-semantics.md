# What a query means when types live in segments

## The problem

Dunlin stores every line whatever its types, and a new field never touches the catalog. So there is no one type for `took`: a
segment may hold integers, floats and the string `"n/a"` under it, and a merge changes which values share a segment. A search also
spans indexes whose mappings disagree. Elasticsearch's rule, that the first document decides, has nothing to stand on here.

A result must not change when segments merge. Otherwise a cached per-segment result, a retry on a newer view and two replicas of
a dashboard would disagree.

## Options

| Option | Verdict |
|---|---|
| Each segment decides a field's type from its own values | Rejected without building it: `took > 100` would compare numbers before a merge and text after it. |
| The index learns types and keeps them in the catalog | Rejected: it puts the catalog on the write path, which the design rules out. |
| **Each value is read by its own type and the mapping** | Chosen. Splitting rows differently cannot change anything. |

So a predicate on an undeclared field compiles to a union: tokens for strings, equality for numbers and booleans, and a time range for
ISO 8601 strings. Two cases needed a decision:

- **Numeric bounds on strings** compare numbers, and skip strings that are not numbers. Elasticsearch compares tokens, so there
  `took:>100` matches `"n/a"` and `"99"`.
- **A date literal** matches a date string by time only. By tokens, `2026-01-02` would match every line of that year.

## What else had to be independent of the split

| Subject | Usual approach | Here |
|---|---|---|
| Top terms | Each shard sends its top `shard_size` | Every term is sent, up to 256 MiB, and then the search is refused. A truncated list cannot be cached per segment and stay exact. |
| Terms with `min_doc_count: 0` | Every term in the shard's dictionaries | The terms of live rows in the time range, since other segments are pruned or merged with these. |
| BM25 | Statistics per shard, deleted rows included | A pass over the live rows in the time range, run only if scores are used. |
| Ties | Segment order | Timestamp, shard, sequence number. |
| Sums | Kahan summation | Two-sum with the error carried through merges. |
| Percentiles, cardinality | t-digest, HyperLogLog++ | See [query-sketches.md](query-sketches.md). |

A statistics pass would read a whole column to rank the hits of an id look-up, whose filter otherwise leaves one row group. A query
that is only an identifier therefore gets a constant score and no pass.

Clients see `@timestamp` in milliseconds, and rows have nanoseconds. Sorting by nanoseconds would make `search_after: [ms, _doc]`
skip or repeat rows, so the sort key is the millisecond. Early termination reads to the end of the last millisecond for that reason.
[dates.md](dates.md) later restored the order within a millisecond.

## How it is tested

`tests/search` in `dunlin-query` draws requests from every query, sort, aggregation and pipeline type, on documents with sparse,
multi-valued and mixed fields. An evaluator that reads one JSON document at a time gives the expected result. It shares only the
tokenizer, `*` patterns and the order of values with the implementation. Each request runs four ways: on the split and on the merged
segments, each from memory and as a searcher would (skipping, summaries, a shared result cache, an empty chunk source, serialization).
Then its next page and the same request over a moved range are checked.

| Found by | Fault |
|---|---|
| The evaluator | Keyword statistics counted values above `ignore_above`. |
| The evaluator, only past the default 24 seeds | `extended_bounds` brought back the rows of buckets outside `hard_bounds`. |
| The evaluator, during speed work | A union that reused its first clause's scores added stale ones. |
| OpenSearch | `minimum_should_match` without `should` clauses; `date_nanos` keys in milliseconds; ranges on booleans; `*e` over all fields matched `true`. |

The last row is the limit of this evaluator: it shares its author's reading of Elasticsearch, so it finds faults of execution, not of
interpretation.
