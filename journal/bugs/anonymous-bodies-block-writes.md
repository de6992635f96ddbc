# Requests without credentials took what others need

Found by an independent model's test of tenants and limits. The twins came from a model's review while fixing it.

| How it showed | Cause | Fix |
|---|---|---|
| 17 unfinished bodies on `GET /_ready` made every bulk over 32 KiB get 429 for minutes | The body was read, up to 16 MiB and against the node's budget, before the check that the endpoint takes none | A public endpoint reads at most 1 KiB, decompressed too, which is below the size that takes budget |
| Silent connections kept up to two thirds of `--max-connections`, and a valid key got 503 | They counted as one tenant, which is evicted only for one of under half its size | Tenants are counted alone against the limit. Anonymous connections share the remainder and the reserve |
| A probe was evicted before its request was read | It competed in the reserve alone, where an idle connection went before an older, busy one | The oldest idle anonymous connection goes, and a full node polls its sockets between two accepts |
| 256 requests with invented key ids made a valid key that the node had not cached get 429 | The look-ups of unknown ids were refused at their limit | They wait in order of arrival; the limit of connections bounds that queue |

An independent model's test of that fix found two more:

| How it showed | Cause | Fix |
|---|---|---|
| Silent connections closed a valid key's request that was waiting for its look-up, or for health | The fix had evicted strictly by age, so that no anonymous client could protect its own connections | Only a request with credentials marks its connection as busy, and a failed check clears that |
| 9,000 unread responses of `/metrics` gave the cluster secret's searches 429 on a node with 384 MB | They were charged to its tenant | Public responses are not charged. Like the buffers of request headers, they are bounded by the limit of connections |

Rejected: evicting an anonymous connection for each new one at the limit. When tenants fill the node, the only anonymous
connection is the newest client's, so every client would get a reset in place of a 503.

What remains: a connection that sends nothing is closed once every older silent one is gone, which takes at least half a
reserve of later connections. Nothing identifies it before its request.

Cost, from the design: a response on an anonymous connection locks the table once.

Tests: tests/reproductions/anonymous_*.py, and the unit tests of
`transport/connections.rs`.
