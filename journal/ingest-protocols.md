# Loki push, Splunk HEC and OTLP over gRPC

**Problem.** Loki and HEC senders got a 400 and dropped their batches, and a gRPC exporter's connection was closed. Each protocol had to cost at most 1.5 times `_bulk`.

## Cost

`tests/operations/measure_protocol_cost.py`: µs of CPU per line, on an indexer and a searcher, from the request to a searchable segment. A release build on three
cores of a machine with a load average of about 30, 16 connections, no TLS, 800 requests (160 of 1,000 lines) per round. The protocols alternate.

| Each round (median over that of `_bulk`) | 1 line per request | 10 | 1,000 |
|---|---|---|---|
| `_bulk` | 264.84, 228.58, 241.96 (1.00) | 31.08, 33.0, 31.79 (1.00) | 3.8, 3.61, 3.9 (1.00) |
| Loki JSON | 279.2, 274.42, 232.89 (1.13) | 30.85, 35.22, 36.08 (1.11) | 4.14, 4.44, 5.41 (1.17) |
| Loki protobuf | 264.12, 266.99, 234.79 (1.09) | 30.73, 35.71, 33.8 (1.06) | 4.54, 5.28, 4.89 (1.29) |
| HEC events | 219.37, 250.88, 241.54 (1.00) | 32.66, 37.3, 30.17 (1.03) | 5.31, 5.21, 6.63 (1.40) |
| gRPC | 264.02, 269.71, 313.51 (1.11) | 32.76, 39.7, 39.76 (1.25) | 4.9, 4.27, 4.8 (1.26) |

- Small requests cost the same in every protocol, since the log write and the RPCs dominate. Those rows include the nodes' idle work.
- No decoder of Loki or HEC builds a tree: JSON lines are copied with their escapes, and protobuf lists are read in place. No alternative was measured.
- HEC scans an object event three times: for its syntax, in the envelope, and for names that the envelope has too.
- An earlier run, before `run_until_reset`, gave gRPC 1.03, 0.98 and 1.08 times `_bulk`, and HEC 1.33 for 1,000 lines, with a worst round of 6.4 µs against 4.3.

HTTP/1.1 is unchanged within the noise. µs of a one-core searcher per `GET /`, alternating:

| | 0.4.0 | With HTTP/2 |
|---|---|---|
| One connection | 14.8, 14.4, 15.0, 15.1 | 17.5, 14.8, 14.9, 15.9 |
| A new connection each | 40.6, 39.9, 43.8, 52.4 | 43.2, 38.0, 43.2, 46.4 |

## Expansion

Every document repeats its stream's labels, so a snappy body of 49 KB can be 95 MiB of documents. The write rate and the memory budget counted only the body, for OTLP over HTTP too.
Both now count the documents, and the reservation grows during the conversion. A conversion that outgrows an I/O thread starts again on the CPU pool.
Of 32 such requests at once, a one-core searcher stored one and refused 31, with a peak of 180 MB. The cost: an OTLP sender reaches its write rate sooner.

## HTTP/2

| Question | Choice | Rejected, without being built |
|---|---|---|
| What it carries | Only the gRPC call | The whole API. Sessions, streamed responses and disconnection probes assume one request at a time per connection. |
| ALPN | `http/1.1` first | `h2` first would move curl, browsers and Go clients to HTTP/2. The price is that a gRPC sender that offers both gets HTTP/1.1. The call is served there with its status in a header, where the Java exporter's source looks first. |
| Detection | hyper's parse error for the preface | Reading the first bytes of every connection |
| Limits | Each concurrent call has an entry in the connection table | One call at a time would give a connection one batch per store write. Uncounted calls would multiply every queue that the limit of connections bounds by 64. |
| Windows | 128 KiB per stream, and their sum per connection | hyper's 1 MiB for both lets one call that waits for admission block the others. |

- **Wrong guess:** that hyper drops a reset stream before its handler starts. It polls the handler first, so a call that expired while the node was paused was stored.
  `run_until_reset` fixes that for a reset that has been decoded, at the price of a second poll per wake-up.
- h2's graceful shutdown waits for a PING's acknowledgement without a timeout, so `drain_calls` bounds it.
- With 100 concurrent calls and a connection age of 1 s, a client logged one GOAWAY with `PROTOCOL_ERROR` in 24,955 calls. No call failed, and none was stored twice. The likely cause, from h2 0.4.21's source, is that it
  ignores HEADERS after the final GOAWAY, but not that stream's WINDOW_UPDATE. Calls in progress could then fail with `UNAVAILABLE`, which exporters retry. That was right: `bugs/grpc-calls-fail-when-connection-closes.md`.
- A call that was refused for the connection limit closed its whole socket, and so met that error in 12 of 80 runs of the test, which failed admitted calls. It no longer does: 0 of 90.

## What senders retry

| Source read | Retries | So an overload is |
|---|---|---|
| Promtail's client; Fluent Bit's `loki` | 429 and 5xx; all but 400 | 429 |
| The Collector's and Fluent Bit's HEC outputs | 408, 429 and 5xx | 503 with code 9 |
| OpenTelemetry's Go exporters; Python's | `UNAVAILABLE`, and `RESOURCE_EXHAUSTED` only with `RetryInfo`; both | `UNAVAILABLE` |
| python-logging-loki; splunk-logging | Nothing; only a failed connection | The manual's examples add the retries. |

## Names and times

- HEC's `index` gets no prefix, so a key for `acme-*` works with a sender that can set neither a header nor a URL parameter.
- Ignoring `X-Scope-OrgID` would put tenants that Loki keeps apart in one index.
- HEC first wrote the result of `parse_timestamp` as nanoseconds. `Timestamp` is not linear for distant years, so a unit test got 2262 for 9000.
