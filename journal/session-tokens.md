# A session token of bounded size

## Problem

A token listed every shard that its session had used, and a response carried it twice. With 480 shards the headers had 5,053 bytes, and a default
nginx answered 502 to a bulk that was stored. A shipper would send that bulk again without end.

## Options

| Option | Why not, or why |
|---|---|
| Return a token only to clients that ask | A client that follows the manual would silently lose read-your-writes. |
| Compress the token | 480 sequence numbers of 4 bytes are still over 2 KB. |
| Store large tokens in the bucket | It adds a PUT to every wide bulk, for a token that shippers never read. |
| Replace the list with "wait for writes until time T" | A wrong wall clock would break the session's promise. |
| Replace the list with "wait for writes" | Chosen. It needs no clock and no state. |

The last option alone would make every browser that has searched `logs-*` force a refresh with each search, in an incident too. But searches never go
backward even without a token. So a token records whether its session has ever written or got a document, and one that has only searched just drops its list.

The cost falls on a session that writes, uses over about 70 shards, and echoes its token: each of its searches acts as `wait_for_writes=true`. It was not timed.
