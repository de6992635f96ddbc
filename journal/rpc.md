# RPC between nodes

## Problem

A search makes several internal calls (to the root, the view check, leaves, chunks), so their CPU time is a fixed cost
of every search. A searcher may hold connections to 60 indexers and a cell or two, and an indexer to 1,500 searchers, so
idle connections must be nearly free. The same connection carries a 100 MB bulk and a view check.

## Options

Memory for both ends of an idle connection, measured before the design, after a 256-byte and a 64 KiB message:

| Option | KiB |
|---|---|
| Frames on bare TCP, allocated per message | 1.3 / 1.3 |
| tokio-util `Framed` | 20 / 146 |
| hyper HTTP/1 | 26 / 216 |
| HTTP/2, the floor for tonic | 47 / 80 |

We wrote our own frames, and with them deadlines, cancellation and backpressure. Our connections' memory was not measured.

## Design

- One task per connection reads into a stack buffer and writes whatever other tasks have queued. Concurrent calls
  share system calls without a timer, and an idle connection holds no buffer.
- A handler is polled once on that task, and gets a task only if it has to wait.
- Messages above 128 KiB are fragmented, and small ones go between fragments. `TCP_NOTSENT_LOWAT` keeps the backlog out of
  the kernel, where nothing could overtake it. A second connection for large messages would have doubled the sockets.
- A request is queued only after the handshake. That is what lets `Unavailable` mean "certainly not delivered".
- One timer per node sweeps all connections. Silence is counted in sweeps, so a node that was paused does not blame its
  peers. It is tracked per connection, not per call: with hedging, every call may be dropped before any timeout fires.
- The handshake proves the cluster secret in both directions by HMAC. With a secret it runs inside TLS
  ([tls.md](tls.md)).

## Measured

`cargo run --release -p dunlin-cluster --example rpc_cost`: CPU time of both ends on loopback, one thread, three rounds
on a busy 32-core machine.

| Case | µs per call | Bare TCP |
|---|---|---|
| 100 bytes, one at a time | 13.2-13.3 | 12.6-12.9 |
| 100 bytes, 64 at a time | 0.87-0.90 | |
| The same, with a handler that needs a task | 1.18-1.22 | |
| To the node's own address | 0.26-0.27 | |
| 250 KB response, glibc defaults | 255-271 | 41 |
| 250 KB response, `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` raised | 63-78 | 40-50 |

A lone small call is within 0.7 µs of the kernel's cost. Sharing system calls gains 15 times, and polling in place 0.3 µs.
A small call behind a 64 MiB request took 1.2-1.4 ms, while the large one took 121-136 ms.

The wrong guess was that a large response is dominated by its three copies. Three quarters of it was the allocator
returning each buffer to the kernel and faulting it in again. The copies cost about 25 µs, so `Bytes` fields are still
copied by postcard and not sliced from the frame.

## The cost of a call in a busy tier

A call costs 13 µs in a loop, and about 0.8 ms between virtual machines that get a few calls a second from each peer. We profiled 30 one-core searchers on 6 cores, at 3.9 ms per search, to find out why.

| Part | % of the searchers' samples |
|---|--:|
| Segments, fetches of rows and index builds | 28 |
| Writing and reading messages, with TLS and the kernel's network stack | 13 |
| Sleeping and waking | 8 |
| Encoding and decoding, over half of it the compression of chunks and rows | 11 |
| HTTP, parsing and the response | 13 |
| Compiling, merging and finalizing | 6 |
| Page faults | 3 |
| The rest, with no part over 4 | 18 |

A message already costs one write, about one read and under two polls. The charging of messages' memory does not show. The profile is flat: code that runs once per call misses every cache. Between two polls of the sockets, 89% of the CPU time was in runs under 8 ms. The
longer ones were mostly wide searches' roots and fills. So only fewer calls save much. These were tried, each in two clusters of ten searchers that ran at once on the same two cores:

| Change | CPU ms per search, before and after | Verdict |
|---|--:|---|
| Read buffers from the allocator instead of 128 KB of stack, no second copy below TLS, and smaller futures | 3.02, 3.04 without TLS | Kept, but no measurable gain. Functions with large frames had 8% of the samples. |
| `MIMALLOC_ALLOW_THP=2`, with caches of 49 MB | 2.34, 2.19 | Not adopted: an idle searcher takes 5 MB more, and a page's first touch can stall for 10 ms (`allocator.md`). |
| That, and the program's text copied to huge pages | 2.71, 2.79 | No gain. |

Leaf requests still list their segments. Without wide searches and with small units, leaf and shard calls fell from 100 to 22 KB per search at `tenth`, so naming a view would save little.

An idle connection now stays open for 5 minutes instead of 1. A new one costs four round trips, and by arithmetic a quarter of the searches at full size would open one to their root. The gain was not measured.
