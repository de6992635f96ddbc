# The HTTP layer

## Problem

Every log line and every search passes through this layer, and most of what it serves exists only because some client sends it. Recordings of real
shippers and clients gave three constraints. Most shippers drop a bulk item that fails for a temporary reason. Filebeat, Logstash and the OpenTelemetry
Collector send `filter_path` with every bulk. Export tools scroll, and their requests land on any node behind a load balancer.

## One table of endpoints

The first version was a `match` on the method and the path, and each handler checked its own parameters. With about 80 endpoints that makes three
mistakes easy: an endpoint without an access check, a parameter that is silently ignored, and a body that is silently ignored
(`DELETE /logs` with a query deleted the index). Now one row holds the methods, the path, the access level, the parameters and whether there is a body,
and the dispatcher enforces all five. The security test iterates over the same table.

A router library was not tried: patterns need "a segment that does not start with an underscore", and the busiest routes are the first rows, so a scan is short.

Faults that reading the first version found:

| Request | It did | Now |
|---|---|---|
| `DELETE /logs//` (empty type and id) | Empty segments were dropped, so it deleted the index. | 400 |
| `DELETE /a,_all` | The wildcard check compared the whole expression with `_all`. | 400 |
| A bulk that indexes and then deletes one id in a new index | The delete's target was resolved beside the creation, got "no such index", and the document stayed. Found by the first bulk test. | Targets that may create are resolved first. |

rsyslog's `POST /{index}/{type}` makes any typing mistake a write, so a type may not start with an underscore or be an endpoint's name without it.

## The cost of a bulk line

Measured as the CPU time of a searcher that only forwards bulks (1,000 lines of 490 bytes, 8 connections, 120,000 lines per row), with `perf` for the
shares. The cluster was pinned to one core of a 32-core machine whose load average was about 120, so the times are inflated and each row is one run.
Only the comparison between rows means much. The API's share is that of its own functions, the JSON parsers and `memchr`, without the allocator.

| Bulk | Whole node, µs per line | API's share | API, µs per line |
|---|---|---|---|
| One repeated action line | 3.0 | 13% | 0.38 |
| The same with an API key | 2.7 | 16% | 0.42 |
| The same with Filebeat's `filter_path` | 2.8 | 18% | 0.51 |
| A distinct `_id` in each action, pull parser | 3.2 | 18% | 0.56 |
| A distinct `_id` in each action, tree parser | 4.4 | 31% | 1.37 |

The kernel takes about a third, and copying 11%.

- **Action lines.** A line equal to the previous one is not parsed. Otherwise a pull parser reads the four members that shippers send, and gives up on
  anything else in favour of the tree parser, which owns every error message. That alone takes 0.8 µs off a line with an id, and halves the allocator's
  share (11% to 6%). A test mutates every byte of sample lines and compares the two parsers.
- **`filter_path`.** One general filter runs over the finished bytes. For a bulk, the writer first asks the filter which members could survive and omits
  the rest, so the filter sees 26 bytes per item and not about 200. A second, exact writer for filtered bulks would save the remaining 0.1 µs, at the
  price of two implementations of the filter's semantics; it was not built.
- **Wrong guess.** The filter first used the same validating parser as everything else. Documents may hold a lone surrogate escape, which JavaScript
  leaves when it truncates a string, and that parser refuses one. One such line then failed every search that returned it, for the JavaScript client's
  helpers, which always send `filter_path`. The filter now only finds the ends of values, since Dunlin wrote its input.

For a search with no hits, the API's functions were 6.5% of the node's CPU in the same runs, and 6.3% with an API key. Work estimated above 1 MiB
(parsing, hits and buckets, filtering, listings of many indexes) moves to the CPU pool.

## Scroll state

| Option | Any node | Retry after a lost response | Client that reuses the first id | Store writes per page |
|---|---|---|---|---|
| Position in the receiving node's memory | no | skips a page | works | 0 |
| Position in the id | yes | same page | **loops for ever on page 2** | 0 |
| Position in the catalog | yes | skips a page | works | 1 |
| Until 0.3.0: in the id, but in the catalog for the first id | yes | skips page 2 | works | 0, or 1 for page 2 |
| Chosen: in the id, and the holders count uses of the first id | yes | same page | 400 after 10 repeats | 0 |

Elasticsearch's manual says to send the newest id, but its id does not change in practice, so scripts that keep the first one work there.
Their request for page 3 equals a retry for page 2, so no server can serve both. See `bugs/first-scroll-id-skips-page.md`.

A catalog record makes the per-key limit and `_all` work across nodes. It costs one write to open and one to close.

## What is accepted without effect

A parameter is ignored only if no result can differ. Two choices were close.

- `routing` is accepted. Refusing it would lose a Logstash user's lines, and ids are unique per index here, so only code that expects a get *without* the
  routing to miss can tell.
- Unknown index settings are refused, though storing them would have been more lenient. A misspelled `retention` would otherwise delete data after 30 days.

An ILM delete phase with `min_age: 0` means "at rollover" in Elasticsearch. Read literally it would delete lines on arrival, so the rollover's `max_age`
is used, and without one the policy is refused.

## OpenSearch's YAML tests

The first run passed 502 of 847. The runner does not trust a skip list: it runs every test, excuses a failure only by a listed refusal message or test name,
and fails if a listed test passes. It now gives 505 passed, 0 failed and 342 skipped. 95 skips are query and aggregation types that Dunlin refuses, 37 assert the
values of OpenSearch's percentile sketches, and 17 are requests that Dunlin also refuses, in other words.

## Variants of an NDJSON file

Fifty generated variants of a small bulk gave no silent misread. CR-only line ends, a JSON array, a Markdown fence and a comment line are refused with the
line number; the message now also states the format. A trailing comma, `NaN` and `Infinity` fail their own item.
