# One tenant's worst requests: the runs

[docs/tenant-limits.md](../docs/tenant-limits.md) describes the cluster and the targets.

The tables have each tier's highest resident memory, measured on idle 8-core virtual machines. Most scenarios ran once; of two or three runs, the worst figure is shown.
No node exceeded its memory or failed over by itself. Misses are bold. That includes a bulk p99 over the surge's target of 400 ms, which the harness does not judge.
Undisturbed bulks take about 290 ms.

`tests/operations/test_concurrent_limits.py` runs in CI. It sends each kind of large request on 600 connections, and leaves requests unfinished on up to 9,000.

## Writes

| Scenario | The tenant sends | It gets | Indexer MB | Searcher MB | Other tenant: failures | Search p99, ms | Bulk p99, ms |
|---|---|---|--:|--:|--:|--:|--:|
| `ids-as-keys` | Three 89 MiB bulks with ids as keys | Stored | 948 | 130 | 0 | 35 | **403** |
| `ids-as-keys-replay` | The same, and the harness then kills their owner | Replayed. Searches wait up to 3.2 s for the takeover. | 637 | 151 | 0 | 1,756 | 1,638 |
| `many-fields` | Three 89 MiB bulks of documents with 250,000 fields | Stored | 1,077 | 141 | 0 | 25 | 354 |
| `many-words` | The same of 15 MB documents of distinct words | Stored | 1,115 | 126 | 0 | 20 | **996** |
| `many-values` | The same of arrays of distinct strings | Stored | 678 | 125 | 0 | 11 | 365 |
| `many-numbers` | The same of arrays of numbers | Stored | 493 | 128 | 0 | 9 | 293 |
| `long-paths` | 90 MiB with 2,000-byte paths | Stored | 864 | 149 | 0 | 24 | 304 |
| `empty-documents` | 7.4 M empty documents in 8 bulks | Stored | 641 | 142 | 0 | 9 | 293 |
| `incompressible-bulks` | Four 99 MiB bulks of random text | Stored | 515 | 117 | 0 | 11 | **934** |
| `compressed-bulks` | Gzipped bulks of 950,000 lines on 64 connections | 5 stored; 429 | 906 | 143 | 0 | 9 | 293 |
| `many-indexes` | Bulks for 40,000 new indexes | Stored | 215 | 145 | 0 | 29 | 309 |
| `many-wide-indexes` | 2,000 fields in each of 2,000 new indexes | Stored | 427 | 119 | 0 | 8 | 292 |
| `repeated-updates` | 50,000 updates of one 1 MB document | All applied, in 0.8 s | 124 | 98 | 0 | 10 | 353 |
| `distinct-updates` | Updates of 1,000 documents of 1 MB | All applied, in 33 s | 987 | 269 | 0 | 14 | **732** |
| `nested-update` | An update 100 levels deep in 10 MB | 400 | 128 | 99 | 0 | 9 | 298 |
| `many-deletes` | 900,000 deletes of stored documents in one bulk | Applied, but 503 on slower machines | 552 | 134 | 0 | 9 | 323 |
| `many-overwrites` | 900,000 overwrites, and then as many updates | All applied, in 54 s | 808 | 329 | 0 | 28 | 378 |
| `lasting-deletes` | Deletes on 4 connections for 90 s | 9.6 M applied; 429 | 546 | 222 | 0 | 62 | **445** |
| `mappings` | 200 indexes with distinct 1.7 MB mappings | 4 created; 400 | 321 | 281 | 0 | 17 | **409** |
| `deleted-mappings` | 40 of those, each searched and deleted | All succeed | 189 | 487 | 0 | 55 | 395 |
| `unread-bulk-responses` | 30 bulks whose 90 MB responses are not read | 6 stored; 429 | 831 | 143 | 0 | 8 | 294 |
| `many-keys` | Wide, empty and distinct lines with six keys at once, for 90 s | Nearly half stored; 429 | 1,591 | 223 | 0 | 50 | **1,316** |
| `bulk-overload` | Ten times its key's write rate, for 300 s | 101% of that rate; 429 | 308 | 289 | 0 | 16 | 334 |

## Reads

| Scenario | The tenant sends | It gets | Indexer MB | Searcher MB | Other tenant: failures | Search p99, ms | Bulk p99, ms |
|---|---|---|--:|--:|--:|--:|--:|
| `large-documents` | A search and an `_mget` of 3,000 documents of 1 MB | 3 GB streamed | 304 | 328 | 0 | 20 | 302 |
| `large-random-documents` | The same of 1,000 incompressible ones | 1 GB streamed | 669 | 1,102 | 0 | **370** | 307 |
| `field-caps` | `_field_caps` of 600,000 fields, and of 3,000 indexes with `include_unmapped` | 205 and 926 MB streamed | 213 | 320 | 0 | 112 | 298 |
| `field-caps-flood` | Large `_field_caps` on 8 connections | Answered | 196 | 256 | 0 | 172 | 299 |
| `unread-responses` | 150 searches whose 21 MB pages are not read | 200 | 88 | 312 | 0 | 28 | 305 |
| `timeout` | 300 regular expressions with `timeout=1s` | 503 after 1.01 s | 237 | 117 | 0 | 17 | 306 |
| `source-patterns` | Searches with many `_source` patterns | Answered | 105 | 111 | 0 | 13 | 300 |
| `highlight-patterns` | Searches with a large highlight query | Answered | 105 | 122 | 0 | 12 | 303 |
| `multi-get-patterns` | `_mget` with 7,000 `_source` patterns | Answered | 114 | 127 | 0 | 28 | 296 |
| `repeated-metadata` | Aggregations that repeat `meta` in many buckets | 400 | 96 | 376 | 0 | 9 | 287 |
| `large-scroll-bodies` | Scrolls with large invalid bodies | 400 | 93 | 243 | 0 | 10 | 303 |
| `large-context-bodies` | `DELETE /_pit` with large invalid bodies | 400; 429 | 114 | 248 | 0 | 145 | 302 |
| `idle-connections` | 12,500 idle connections |  | 109 | 190 | 0 | 9 | 299 |
| `slow-overload-2x` | Twice the sustainable rate of a wildcard on 5 M lines, for 300 s | 80% of the peak rate; 429 | 201 | 582 | 0 | 19 | 300 |
| `slow-overload` | Ten times that rate | 87%; 429 | 257 | 580 | 0 | 11 | 299 |
| `cheap-overload` | Cheap searches on 4,000 connections, for 300 s. Most of a tenfold load found no free connection and was not sent. | 114% of one client's rate; 429 | 219 | 557 | 0 | 28 | 297 |

## Goodput of searches

`tests/operations/measure_search_goodput.py` schedules ten times the peak rate for one-core searchers. The target is 80% of the peak. These are single runs on idle
8-core machines. Refusals are [paced](../docs/operations.md#hosting-several-tenants), so **most of the scheduled searches found no free connection in the client and were never sent**.

| Search | Connections | Seconds | Goodput | Reached the nodes, times the peak |
|---|--:|--:|--:|--:|
| 0.3 ms | 4,000 | 300 | 88% | 1.2 |
| 0.3 ms | 512 | 60 | **72%** | 1.0 |
| 0.3 ms, two runs on a busy machine | 9,000 | 100 | **68%**, **72%** | 1.1 |
| 0.3 ms, on a busy machine | 15,000 | 30 | **58%** | 2.8 |
| 2 ms, two runs | 4,000 | 300 | **72%**, 89% | 2.3, 3.1 |
| 8 shards on 4 searchers | 4,000 | 300 | 85% | 0.9 |

The nodes allowed 10,000 connections. Past `--max-connections`, each further request costs a new connection and an unpaced 503, so limit each client's connections at the
load balancer. In the runs on 9,000 and 15,000 connections, every probe and every search of another tenant succeeded on a new connection, in 2 to 4 ms at the median and at most 2.4 s.

## Goodput of bulks

`tests/operations/measure_bulk_goodput.py` schedules ten times the peak rate for a one-core indexer, in bulks of 1,600 lines. The target is the same, and these are single runs.

| Bulks | Connections | Seconds | Goodput | Worst 10 s |
|---|--:|--:|--:|--:|
| Uncompressed | 2,000 | 300 | 85% | 71% |
| Gzipped | 2,000 | 300 | 94% | 83% |
| Uncompressed, on a busy machine | Up to 15,000 | 30 | **60%** | 58% |

A node delays up to 2,048 refused bulks by 3 s each, so on 2,000 connections most scheduled bulks were never sent. In the last row all of them were.

## Timeouts and cancellation

`tests/operations/measure_cancellation.py` ends ten kinds of searches of 2 M lines at nine points each. Nine kinds then used at most 80 ms of CPU time.
`multi_terms` on 2 M combinations used up to **190 ms**, against a target of 100, largely to free its buckets. Those runs were mostly on a busy 32-core machine. On two idle ones,
`multi_terms` used up to **170** and 70 ms.

## Two tenants on one core

`tests/operations/measure_isolation.py` runs two tenants on one single-core searcher and one two-core indexer. The table has the quiet tenant's p99 in ms, from
three to five runs on a virtual machine that was itself overloaded, as the first row shows. [tenant-isolation.md](tenant-isolation.md) has every run.

| The other tenant sends | Median of the runs | Range | Target |
|---|---|---|---|
| Nothing | 80 | 15-832 | 250 |
| Ordinary searches on 256 connections | 238 | 35-1,529 | 250 |
| `_msearch` with 1,000 searches | 166 | 19-592 | 250 |
| Pages of 10,000 hits | 85 | 25-152 | 250 |
| 60,000 buckets | 16 | 10-17 | 250 |
| `terms` over a million values | 16 | 14-40 | 250 |
| 500 regular expressions | 23 | 12-39 | 250 |
| Decompression bombs | 30 | 10-91 | 250 |
| Queries of 40 MB | **268** | 102-787 | 250 |
| Bulks of 20,000 lines (p99 of acknowledgement) | **417** | 365-448 | 400 |
