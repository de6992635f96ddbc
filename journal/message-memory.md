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
| Measure a message, and then encode it | Compressed responses would be compressed twice. The encoder asks before each growth of its buffer instead. |
| Refuse any response | A write's outcome would be lost. Such a response waits unencoded for its connection's one permit. |
| Chosen: a second budget of half the size, with the admission rule of writes | A request alone is always served, so every refusal is a 429 that waiting resolves. |

A refusal does not make a searcher a suspect. A cancelled call's queued response is dropped.

## Connections

Each socket has an account with 8 KiB free. Above that it is charged to its tenant, in a third of the node's budget. Before authentication it is charged to a quarter of that.

| Question | Choice | Rejected, without being built |
|---|---|---|
| A full budget for anonymous sockets | Close the oldest holder | A refusal lets clients without credentials lock out the others. The largest holder is the honest one, if the others hold 9 KiB each. |
| HTTP/2 bodies | The socket's task copies them out of h2 after each poll, and drops one that does not fit | Charging each call its window allows 700 calls per node. A frame of one byte also keeps a whole read buffer alive. |
| HTTP/1 read buffers | Reads of 8 KiB, and of 64 KiB for a long body while half of the budget is free | hyper grows a buffer to 400 KB, and keeps it while the connection is idle. |
| TLS handshakes | Their real bytes | A fixed 64 KiB would close honest clients in a reconnection storm. |
| Long header blocks | Count their fields before h2 decodes them | **Tried first:** dropping them after decoding. The peak fell from over 2,048 to 113 MB, but another tenant's search still waited 4.9 s for the decoding. |

## The sum of the budgets

A one-core searcher with 2,048 MB has a cache of 1,187 MB, and budgets of 338 for work, 256 for bodies, 169 for messages and 141 for connections. No one kind of request fills them all,
but several tenants could. Smaller budgets would refuse requests that work today, so the cache yields instead: above 88% of the limit the searcher returns its free pages, and then
shrinks its cache by the excess. It regains the memory over a few seconds.

## Equal views

With the messages bounded, 100 concurrent ES|QL counts of 60 cold indexes with 1 MB of paths each took an indexer to 703 MB instead of 3,276. But each search still loaded its own 60 MB,
so 40 of them got 503 after 8 s, and another tenant waited 2.5 s. Now one search loads the views, and equal ones wait and then ask only for changes (`first_loads.rs`).
They cannot share its answer, since a check must be sent after its search began. The cost is a second round trip for those that wait.
