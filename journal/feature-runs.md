# Each feature beside OpenSearch, on d95129d

[docs/feature-performance.md](../docs/feature-performance.md) has the method and the summary, and [feature-speed.md](feature-speed.md) the changes that led here.

## Results

The ratio is OpenSearch's median over Dunlin's, with the worst round in parentheses.

| Feature | Dunlin, CPU ms | OpenSearch, CPU ms | Ratio, 2,000,000 lines | Ratio, 20,000 lines |
|---|--:|--:|--:|--:|
| query_string, fields | 0.83 | 15.72 | 19.0 (18.1) | 30.0 (24.3) |
| query_string, word in any field | 0.55 | 7.37 | 13.3 (11.8) | 21.0 (19.1) |
| query_string, id in any field | 0.31 | 3.90 | 12.6 (10.1) | 15.0 (14.3) |
| simple_query_string | 0.58 | 7.06 | 12.2 (11.7) | 14.8 (14.7) |
| prefix on text | 0.48 | 4.82 | 10.0 (9.3) | 10.4 (9.4) |
| wildcard on text | 0.69 | 34.41 | 49.7 (49.7) | 10.1 (9.2) |
| wildcard on keyword | 0.65 | 9.00 | 13.9 (12.7) | 13.9 (11.9) |
| regexp on text | 0.71 | 3.66 | 5.2 (5.1) | 7.9 (5.9) |
| regexp on keyword | 0.70 | 3.60 | 5.1 (5.1) | 5.9 (5.7) |
| fuzzy | 0.79 | 3.76 | 4.7 (4.7) | 7.1 (6.3) |
| terms query | 0.62 | 3.70 | 6.0 (5.6) | 7.7 (7.3) |
| range on a number | 0.69 | 3.58 | 5.2 (5.0) | 3.2 (2.8) |
| exists | 0.43 | 1.60 | 3.7 (3.1) | 3.0 (2.7) |
| multi_match | 0.56 | 3.43 | 6.2 (6.1) | 6.4 (5.6) |
| match_phrase with slop | 1.18 | 3.93 | 3.3 (2.8) | 5.5 (5.1) |
| match_phrase_prefix | 0.52 | 4.05 | 7.8 (6.8) | 5.5 (5.5) |
| minimum_should_match | 0.80 | 4.25 | 5.3 (5.2) | 6.1 (5.1) |
| sort by number | 1.09 | 5.74 | 5.3 (5.3) | 6.9 (6.6) |
| sort by keyword | 2.49 | 5.62 | 2.3 (2.2) | 4.8 (4.3) |
| sort by id | 2.13 | 8.68 | 4.1 (3.8) | 5.5 (5.0) |
| oldest first | 0.38 | 47.67 | 125.6 (114.5) | 5.3 (4.3) |
| collapse, 100 of 200 hosts | 0.68 | 8.84 | 12.9 (11.2) | 3.7 (3.3) |
| collapse, all 10 services | 0.44 | 39.29 | 88.7 (82.8) | 3.7 (3.6) |
| collapse by id | 0.86 | 9.38 | 10.9 (10.3) | 5.0 (4.8) |
| collapse, sorted by number | 10.97 | 34.22 | 3.1 (2.5) | 2.4 (2.3) |
| from 1,000 | 0.54 | 1.90 | 3.5 (3.5) | 3.7 (3.4) |
| source filtering | 0.54 | 2.02 | 3.8 (3.6) | 3.3 (3.1) |
| fields | 0.73 | 3.40 | 4.7 (4.6) | 5.1 (4.4) |
| docvalue_fields | 0.57 | 1.44 | 2.5 (2.3) | 2.8 (2.3) |
| terms by key, with missing | 0.34 | 9.92 | 29.0 (25.9) | 5.7 (4.0) |
| terms by a metric | 2.35 | 22.45 | 9.6 (8.6) | 6.3 (6.1) |
| terms of paths | 4.93 | 19.08 | 3.9 (3.9) | 4.0 (3.8) |
| terms of ids | 12.44 | 73.29 | 5.9 (5.6) | 10.4 (10.0) |
| terms of numbers | 0.36 | 13.03 | 36.2 (32.0) | 3.2 (3.2) |
| nested terms, 2 levels | 3.93 | 25.53 | 6.5 (5.5) | 6.0 (6.0) |
| nested terms, 3 levels | 21.88 | 22.04 | 1.0 (0.9) | **0.3 (0.2)** |
| nested terms, 4 levels | 38.88 | 60.22 | 1.5 (1.5) | 2.0 (2.0) |
| multi_terms | 5.07 | 226.99 | 44.7 (44.7) | 10.5 (7.3) |
| rare_terms | 2.11 | 185.86 | 87.9 (73.5) | 9.3 (8.8) |
| terms over date_histogram | 0.41 | 19.54 | 47.1 (47.1) | 3.5 (3.4) |
| date_histogram over terms | 0.78 | 26.62 | 34.0 (29.7) | 3.5 (3.4) |
| calendar date_histogram | 0.35 | 12.55 | 35.9 (31.2) | 8.7 (8.7) |
| histogram | 3.47 | 15.18 | 4.4 (4.2) | 3.0 (2.7) |
| range | 0.51 | 11.41 | 22.3 (20.8) | 3.2 (3.0) |
| date_range | 0.25 | 9.22 | 36.7 (34.5) | 3.3 (3.3) |
| filter | 0.80 | 8.50 | 10.6 (9.8) | 2.9 (2.7) |
| filters | 0.43 | 11.99 | 27.6 (26.9) | 3.5 (3.3) |
| composite | 3.58 | 16.35 | 4.6 (3.9) | 1.9 (1.8) |
| composite by time | 0.82 | 19.05 | 23.1 (22.0) | 3.0 (2.9) |
| max | 0.72 | 6.96 | 9.7 (8.9) | 2.9 (2.8) |
| avg | 0.77 | 11.64 | 15.1 (12.9) | 3.1 (3.1) |
| value_count | 0.27 | 6.99 | 26.2 (22.6) | 3.0 (3.0) |
| extended_stats | 0.90 | 13.70 | 15.3 (15.0) | 3.0 (3.0) |
| cardinality of hosts | 0.71 | 9.38 | 13.3 (12.3) | 3.3 (3.1) |
| cardinality of ids | 4.18 | 25.18 | 6.0 (5.5) | 3.7 (3.5) |
| cardinality per minute | 1.50 | 19.03 | 12.7 (8.2) | 7.7 (6.5) |
| top_hits | 3.86 | 26.18 | 6.8 (6.5) | 3.3 (3.1) |
| pipelines | 1.06 | 21.46 | 20.2 (18.2) | 6.2 (5.1) |
| highlight | 0.96 | 13.19 | 13.7 (10.3) | 11.1 (9.3) |
| BM25, one word, all time | 0.94 | 1.76 | 1.9 (1.7) | 3.0 (2.4) |
| BM25, any field, all time | 3.21 | 3.23 | 1.0 (0.8) | 1.9 (1.9) |
| BM25, three words, all time | 2.88 | 7.28 | 2.5 (2.5) | 2.0 (2.0) |
| BM25, three words | 1.28 | 4.41 | 3.4 (3.0) | 2.1 (1.9) |
| BM25, phrase, all time | 1.96 | 3.51 | 1.8 (1.7) | 2.6 (2.6) |
| sort by number, all time | 3.16 | 5.63 | 1.8 (1.4) | 7.8 (7.2) |
| prefix of an id, all time | 0.72 | 0.73 | 1.0 (0.9) | 2.3 (2.2) |
| another date field: range, sort and histogram | 5.29 | 8.38 | 1.6 (1.2) | 1.3 (1.2) |
| date math and time zone | 0.36 | 1.43 | 4.0 (3.7) | 3.2 (2.6) |
| fragment, word in any field, all time | 4.39 | 8.35 | 1.9 (1.8) | 5.0 (4.7) |
| fragment, id in any field, all time | 0.42 | 1.42 | 3.4 (2.7) | 2.6 (2.1) |
| fragment, count in one field, all time | 0.59 | 0.51 | **0.9 (0.9)** | 2.1 (2.0) |
| context, 10 lines on each side | 0.92 | 3.47 | 3.8 (3.4) | 2.5 (2.3) |
| `_analyze`, one message | 0.12 | 0.25 | 2.0 (1.6) | 1.8 (1.8) |
| `_analyze`, 500 messages | 2.27 | 5.45 | 2.4 (2.0) | 2.1 (1.6) |
| top_metrics | 4.73 | 28.50 | 6.0 (5.7) | 2.7 (2.5) |
| rate | 0.83 | 16.41 | 19.8 (18.4) | 3.2 (3.0) |
| ids | 0.35 | 0.82 | 2.4 (2.1) | 2.8 (2.8) |
| `_mget` of 100 | 2.56 | 3.38 | 1.3 (1.2) | 1.8 (1.7) |
| scroll, 5 pages of 1,000 | 18.00 | 104.78 | 5.8 (5.8) | 4.5 (4.0) |
| point in time, 5 pages of 1,000 | 18.58 | 173.92 | 9.4 (9.0) | 6.2 (5.4) |
| `_field_caps` | 0.31 | 0.31 | 1.0 (1.0) | 1.1 (1.0) |
| `_mapping` | 0.35 | 0.24 | **0.7 (0.7)** | **0.8 (0.7)** |
| `_cat/indices` | 0.25 | 0.65 | 2.6 (2.2) | 2.6 (2.4) |
| `_cluster/health` | 0.07 | 0.14 | 2.0 (1.9) | 1.9 (1.9) |
| `_stats` | 0.26 | 0.21 | **0.8 (0.8)** | **0.8 (0.8)** |
| `_resolve/index` | 0.18 | 0.14 | **0.8 (0.7)** | **0.8 (0.8)** |
| `_bulk` of 1,000, gzip | 5.42 | 127.13 | 23.5 (18.4) | 35.3 (28.8) |
| `_bulk` of 1,000, deflate | 6.14 | 116.13 | 18.9 (16.4) | 19.2 (18.0) |
| `_bulk` of 1,000, zstd | 6.02 | 115.26 | 19.1 (16.3) | 18.6 (16.1) |
| OTLP export of 1,000, protobuf | 11.22 | 123.73 | 11.0 (9.7) | 12.1 (9.4) |
| OTLP export of 1,000, JSON | 11.78 | 98.73 | 8.4 (7.9) | 9.1 (7.4) |
| `_bulk` of 1,000 with ids | 7.59 | 124.92 | 16.4 (13.8) | 18.7 (12.8) |
| `_bulk` of 100 updates | 2.44 | 75.55 | 31.0 (16.8) | 34.4 (33.5) |
| external version, then if_seq_no | 1.36 | 1.50 | 1.1 (0.9) | 1.3 (1.0) |
| `_bulk` and _delete_by_query of 1,000 | 20.91 | 194.01 | 9.3 (8.9) | 10.8 (8.7) |

## Fragments

`cargo run --release -p dunlin-query --example measure_search -- logs.ndjson z` times the query engine alone, on one hour of 2,000,000 lines. These are CPU
microseconds in two runs of ca972d8, on a busy machine. An explorer page has 100 hits and a histogram by level, and searches every field.

| Search | As whole tokens | As a [fragment](../docs/search.md#fragments) |
|---|--:|--:|
| Explorer page, a word | 538, 754 | 544, 632 |
| Explorer page, an absent word | 285, 398 | 305, 411 |
| Explorer page, an absent `IP:port` | 10, 13 | 16, 23 |
| Explorer page, a trace id | 14, 14 | 12, 17 |
| Count of a word in one field | 48, 74 | 49, 81 |

## Command line

`tests/scale/measure_command_line.py --binary dunlin --url http://127.0.0.1:9200 --corpus logs.ndjson` times the commands against a default `dunlin dev` cluster.
These are medians of three runs of d95129d, with the command and the cluster on 8 cores. Each cell is the wall time, and in parentheses the command's own CPU time, in seconds.

| Command | 10,000 lines | 1,000,000 lines |
|---|--:|--:|
| `ingest` of text with times and stack traces | 0.61 (0.11) | 4.0 (4.1) |
| The same in gzip | 0.56 (0.08) | 3.8 (4.2) |
| The same in zstd | 0.59 (0.11) | 3.5 (4.3) |
| `ingest` of NDJSON | 0.65 (0.13) | 4.4 (3.8) |
| `search --all --json` | 0.16 (0.11) | 11.0 (5.4) |
| `search --all --csv` | 0.14 (0.10) | 13.0 (7.0) |
| `search timeout` | 0.02 (0.02) | 0.02 (0.02) |
| `search timeout --context 10` | 0.07 (0.06) | 0.10 (0.07) |
