# Memory for messages and connections

## Problem

Seven scripts of an independent test ended a node with 2,048 MB, one of them without credentials. Each used memory that lay between two reservations: an encoded response,
a decoded header block, an HTTP/2 window. Reservations were each handler's duty, and no handler saw those bytes.

## Internal messages

A call carries the identity of its client's request: 17 bytes, or 1 if it has none. The RPC layer charges each message over 16 KiB to that tenant: while it is encoded,
until it is written, from its first fragment on the other node, and for some methods until the caller's request ends (`MessagePolicy`).

| Option | Verdict |
|---|---|
| A tenant field in each request, and a reservation in each handler | That was the design, and three handlers had forgotten it. |
| Start no handler while the outbox is full | Not enough: 600 gets start together, and answer after one ownership probe. |
| Charge the node's budget | Not built. A bulk that holds its tenant's share would fail its own catalog reads, and a cold set view of 200 MB would get 400 where it is answered now. |
| Measure a message, and then encode it | Compressed responses would be compressed twice, so the encoder asks before each growth of its buffer. |
| Refuse any response | A write's outcome would be lost. Such a response waits unencoded for its connection's one permit. |
| Chosen: a second budget of half the size, with the admission rule of writes | A request alone is always served, so every refusal is a 429 that waiting resolves. |

A refusal does not make a searcher a suspect. A cancelled call's queued response is dropped.

## Connections

Each socket has an account with 8 KiB free. Above that it is charged to its tenant, in a third of the node's budget. Before authentication it is charged to a quarter of that.

| Question | Choice | Rejected, without being built |
|---|---|---|
| A full budget for anonymous sockets | Close the oldest holder | A refusal lets clients without credentials lock out the others. The largest holder is the honest one, if the others hold 9 KiB each. |
| HTTP/2 bodies | The socket's task copies them out of h2 after each poll, and drops one that does not fit | Charging each call its window allows 700 calls per node. A frame of one byte also keeps a whole read buffer alive. |
| HTTP/1 read buffers | Reads of 8 KiB, and of 64 KiB for a long body while a further half of that budget lasts | hyper grows a buffer to 400 KB, and keeps it while the connection is idle. **Tried first:** charging the tenant, which refused a third of 2,500 bulks of 31 KB. |
| TLS handshakes | Their real bytes | A fixed 64 KiB would close honest clients in a reconnection storm. |
| Long header blocks | Count their fields before h2 decodes them | **Tried first:** dropping them after decoding. The peak fell from over 2,048 to 113 MB, but another tenant's search still waited 4.9 s for the decoding. |

## The sum of the budgets

A one-core searcher with 2,048 MB has a cache of 1,187 MB, and budgets of 338 for work, 256 for bodies, 169 for messages and 141 for connections. No one kind of request fills them all,
but several tenants could. Smaller budgets would refuse requests that work today, so the cache yields instead: above 88% of the limit the searcher returns its free pages, and then
shrinks its cache by the excess. It regains the memory over a few seconds. With a full cache, 8,000 unfinished requests and four keys sending gets, searches and bulks, it peaked at 1,811 MB.

## Equal views and long encodings

One search now loads cold views, and equal ones wait and then ask only for changes (`first_loads.rs`). They cannot share its answer, since a check must be sent after
its search began. The cost is a second round trip for those that wait. It gains nothing for a set that exceeds its cache: of 30 counts of one with 200 MB,
12 were answered without it and 2 with it, in one run each.

With the messages bounded, 100 concurrent ES|QL counts of 60 indexes with 1 MB of paths each took an indexer to 703 MB instead of 3,276. But 40 of them got 503 after 8 s,
and another tenant waited 2.5 s. **Wrong guess:** that they loaded their views. With shared loads the other tenant waited 7.5 s. The root compressed 60 MB of types for each count,
on its I/O thread, before the budget saw a byte. **Failed:** measuring each long response first, which compressed it once more, so the searcher stopped answering.
Now a root estimates its uncompressed bytes. Over 1 MiB they are charged, and encoded on the CPU pool. Then 97 got 429 within 1 s, and the other tenant waited 0.05 s.

## Cost

CPU time of both nodes in µs, as the median and range of five alternating rounds of `measure_tls_cost.py`'s workloads: release builds of 0.5.0 and of d146c0f5, which also has other fixes.
The machine had a load average of about 80, so the ranges overlap. The differences were not attributed to single changes.

| | 0.5.0 | d146c0f5 | 0.5.0, TLS | d146c0f5, TLS |
|---|--:|--:|--:|--:|
| Search without hits | 308 (291-339) | 320 (314-353) | 398 (370-502) | 414 (386-418) |
| With 100 hits | 1,337 (1,127-1,407) | 1,173 (1,095-1,593) | 1,084 (1,025-1,330) | 1,328 (1,037-1,429) |
| Without hits, on a new connection | 428 (395-465) | 469 (450-493) | 1,402 (1,352-1,966) | 1,713 (1,465-1,769) |
| Line of a bulk | 3.63 (3.38-3.78) | 3.73 (3.46-4.12) | 3.82 (3.73-4.59) | 4.07 (3.67-4.30) |
| Line of a gRPC export | 2.15 (1.84-2.37) | 2.44 (2.22-2.61) | | |
