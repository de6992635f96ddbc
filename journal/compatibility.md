# Compatibility with Elasticsearch's search API

## The problem

A team must be able to point its dashboards at Dunlin and change nothing. The search API has hundreds of parameters, and its
behaviour in corners is defined by Lucene's code, not by a specification. A parameter that is silently ignored gives a wrong answer
that nobody notices. Reading the documentation was not going to find those corners, so we compared against a running OpenSearch.

## Decisions

**Parse without mappings.** An index may have no mapping, and a field may hold several types, so types are only known per
segment. Every literal therefore carries its text and, if it reads as one, its date. The alternative, resolving indexes before
parsing, would have put a catalog round trip before every syntax error and made one parsed request per mapping. The price is one
exception: a field declared with its own date `format` reads the text again when the query is planned.

**Take members out of an object, and refuse what is left.** A parser cannot forget to refuse an option, because refusal is the
default. Ignoring one takes a line of code, with a comment that says why it cannot change a result.

**Our own JSON tree over `jiter`.** `serde_json::Value` keeps only the last of two `"must"` keys, which silently widens a query,
and it loses a number's text. An error's path is found by searching the tree for the node's address, so a valid request pays nothing
for it.

**Accept a mapping option that we lack, and refuse the searches that need it.** Filebeat sends nothing until its template is
accepted, so refusing `analyzer: english` in the mapping would lose every log line. Ignoring it would give wrong answers. The field is marked
instead.

**Lucene's operator rules, not precedence.** `a OR b AND c` requires `b` and `c`. It surprises people, but saved queries depend on it.

## The differential test

`tests/compat/differential` loads three indexes (declared, undeclared, and declared with updates and deletes) into Dunlin and
OpenSearch 3.5.0, and compares whole responses. For a sort or a composite aggregation it also compares the second page. A failing
request is shrunk, which turned most reports into one line.

Each row is a new seed, with 400 documents in each index. After each one we fixed the defects, or documented the difference and
took the case out of the generator, so the last row measures what remains outside `docs/search.md`.

| Seed | Searches | Different | Equal, with matches | Equal, without | Failed in OpenSearch |
|---|---|---|---|---|---|
| 7 | 10,000 | 17 | 7,735 | 2,232 | 16 |
| 8 | 10,000 | 1 | 7,714 | 2,274 | 11 |
| 9 | 10,000 | 1 | 7,645 | 2,335 | 19 |
| 10 | 10,000 | 13 | 7,709 | 2,263 | 15 |
| 11 | 10,000 | 0 | 7,717 | 2,272 | 11 |

Eleven of seed 10's were one document whose emoji counts twice towards `ignore_above` in Java. One run with 40,000 documents in each
index ended early, when OpenSearch exhausted a heap of 1 GB; its first 459 searches showed no new defect. A run of 600
searches on 20,000 documents had one difference: a `cardinality` of 643 that OpenSearch estimated as 642, and counted as 643 with `terms`.

Defects that it found in Dunlin, all fixed:

| Request | What was wrong |
|---|---|
| `minimum_should_match: 1` with no `should` clause | Matched the `must` clauses; Elasticsearch matches nothing. |
| `terms` on a `date_nanos` field | Keyed by nanosecond but shown by millisecond, so keys repeated. |
| `range` on an undeclared boolean | Matched nothing. |
| `ip_range` | Buckets were in request order. We had assumed that only numeric ranges are sorted. |
| `bucket_sort` with two keys | Dropped a bucket that lacked one key; only a bucket that lacks all is dropped. |
| `term` on a field that a dynamic template makes a keyword | Compared tokens, so `pay-api` found nothing. We had planned to document that templates are ignored. Filebeat's template has such a rule for all strings, so that would have been a wrong answer for a main client. |

One more came from reading the write path: it accepts lone surrogates and numbers of any length, which `jiter` refuses. One such
line among the hits would have failed a whole filtered or highlighted search. Stored documents now have their own reader.

The first run reported 68 differences in 500 searches, and most were not ours. OpenSearch is not Elasticsearch:

| OpenSearch 3.5.0 | What the test does |
|---|---|
| BM25 lacks the factor 2.2, and a keyword `term` scores 1. | Sets `LegacyBM25` and `use_similarity`. Scores then agree within 0.01%. |
| `time_zone` shifts a bound that is given in milliseconds. | Does not combine them. |
| Percentiles are estimates even for a few values. | Computes the expected value from a `terms` aggregation of the same field. |
| With `missing_bucket` and deleted documents, the second page of a composite aggregation contradicts the first (18 documents in a bucket that had 35). | Does not combine them. |
| A composite aggregation counts a document twice if it repeats a number, and a descending date histogram source repeats buckets after its last page. | Avoids both. |
| A sort on `date_nanos` with missing values got no response in 60 s. | Does not sort on that field. |
| About one search in a thousand fails with a 500. | Counts them apart. |

Where Elasticsearch's behaviour is an accident that no dashboard can want, we kept ours, listed it in `docs/search.md`, and left the
case out of the generator: rounding `extended_bounds` without the `offset`, ordering an empty `max` as minus infinity, rounding an
integer average for sorting, and folding only ASCII case. No real Elasticsearch was available, so every statement about it here is from
its documentation and from OpenSearch. `rate` and `top_metrics` do not exist in OpenSearch and are not compared.

## The cost of translation

`cargo run --release -p dunlin-dsl --example measure_translation`, one core of a shared 32-core machine, the best of 2,000 runs.
Hits are 500 bytes, and each response has a histogram of 60 buckets. Parsing the search takes 6 µs.

| Response | First version | Now | Copying as many bytes |
|---|---|---|---|
| No hits | 13.7 µs | 11.8 µs | 0.1 µs |
| 100 hits | 28 µs | 21 µs | 0.8 µs |
| 500 hits | 99 µs | 62 µs | 3.4 µs |
| 500 hits, `_source` filtered | 810 µs | 320 to 515 µs | 2 µs |
| 500 hits, Grafana's `fields` and highlight on `*` | 4,340 µs | 1,230 µs | 7 µs |

What each change gained alone (the first two in three alternating runs, the others in one run each, between which the machine's speed varied by a third):

- Looking for a hit's row beside the previous hit's, before a binary search: 99 to 63 µs for 500 hits.
- Writing two-digit date components directly, and avoiding a 128-bit division: 14.0 to 11.8 µs for 60 buckets. We expected more.
- The reader for stored documents, with a prefix test before each pattern: 810 to 515 µs for a filtered `_source`.
- Choosing a field's highlight clauses once per path instead of once per value, and testing for a substring before tokenizing:
  4,340 to 1,230 µs. A third of the profile had been `memcmp`.

A plain hit costs 100 ns, 15 times a cached copy of its bytes. It is a dozen small appends, an id in base64 and an integer.
Highlighting every field is the part still worth work if Grafana is the main client.

## Outcomes of the YAML tests that depended on chance

One run failed because a test listed as unsupported, "Sliced scroll", passed. A row's slice was its shard and sequence number modulo the
slice count, and both depend on the tests that ran before. That was also a defect of the product: each slice is a scroll with its own
snapshot, so a document updated between the opening of two slices could be in both or in neither. The slice now depends only on `_id`.

The opposite case was more dangerous. Four tests set `refresh_interval: -1` and expect a search to miss a write. They had been counted as
passes only because the search arrived before the write became searchable. They are now skips, which took the count from 505 to 501.

| Source of chance | Removed by |
|---|---|
| The shard of a document, which breaks ties | One shard in the cluster. `--shards 8` remains for manual runs. |
| A search that races with a write that the test does not refresh | The runner refreshes first. It never repeats a test's own refresh. |
| A listed test that passes | A note, not a failure |

Later runs had identical outcomes, but one ended because its cluster held 1,500 indexes that no test had made. `dunlin dev` probed for free
ports without holding them, and had taken the port of a node that a fault test had just killed. Two clusters that start together could collide in the
same way, so it now reserves its ports.

## What the differential test had hidden

| Gap in the test | What it hid |
|---|---|
| Floats could differ by 10^-6. | A `float` sort value was written as 0.10000000149011612, not 0.1. Stored values must now have the same digits. |
| Highlighting never met a query without a field. | Words were also highlighted under `message.keyword`. |
| It never sorted by `_score`. | Nothing wrong, but `max_score` on a later page differs. It is documented. |
| It had no `min_doc_count: 0`, derivative `unit`, hourly calendar interval or `missing` date. | Nothing. A month in a `unit` is a twelfth of 365.2425 days, as OpenSearch showed; `rate` only divides month-based lengths, so one table serves both. |
| 400 documents make one row group, with no text encoding and no postings. | Nothing, but most kernels never ran. It is now also run with 100,000. |

Two runs of 10,000 searches with new seeds then had three differences:

| Difference | Outcome |
|---|---|
| A wildcard on `tags.keyword` highlighted a word inside another value. | Fixed |
| In `simple_query_string`, a term without a word takes the operator before it; Lucene passes the operator on. | Documented. The parser does not know whether the field is a keyword, for which that term counts. |
| A sort by `mode: sum` | OpenSearch skips hits: it returned a sum of 70 before one of 97. The test now adds an aggregation, which prevents that. |

With 100,000 documents, one `cardinality` was 1,949 in OpenSearch, which estimates it, and 1,950 in Dunlin.

## What single requests, written as users write them, found

About 110 query strings as people type them all agreed with OpenSearch. The defects were at the edges of the input:

| Input | What was wrong |
|---|---|
| A `format` declared for `@timestamp` | It was ignored at ingest, so `20260102030405` was filed under 1970. Documents had been validated before their index was known. |
| Timestamps as Go, Java, nginx and HTTP write them | The line was refused, though none is ambiguous. |
| `curl '...?q=status:>=500'` | An empty 400 from the HTTP library, which refuses `"`, `<` and `>` in a URL. Only a connection's first request line is escaped: finding later ones would need a second HTTP parser, and a guess could corrupt a body. |
| `"doubleValue":"NaN"` in OTLP's JSON | The whole export was refused. |
| A byte order mark before a document | The line was refused. |
| `dunlin ingest` of a JSON array or indented JSON | Each line was stored as a fragment of text, with no warning. It is now refused with the `jq` command that converts it. |

## Restoring the cases that had been removed

The generator again has values of `status` inside messages, `minimum_should_match` with `AND`, a lone `*`, sorts by `sum` without an aggregation,
metrics below a nested `rare_terms`, missing buckets beside deletes, and every spelling of a `term` on an undeclared field.

| Seed | Searches | Unexplained | Equal to the oracle only | Different by the known issue of mixed fields |
|---|---|---|---|---|
| 1 | 10,000 | 0 | 44 | 0 |
| 2 | 10,000 | 0 | 68 | 2 |
| 3 | 10,000 | 0 | 87 | 5 |

Six REST tests stay listed as differences. Four advance a scroll with its first id, which cannot be told from a retry. One expects a sum to overflow,
and one expects `.123456789` to sort after `.987`.
