# Can a get by id take 10 ms?

A get took 180 ms at the median, against 7 ms for a search, because the owner first reads its seal marker from the store.
P2 says that a get returns every version that was acknowledged before it. This entry is an analysis: nothing was built or timed.

## Why the owner cannot answer alone

A hypervisor pauses owner A, and all its clocks stop. B fences A and acknowledges version 2. A resumes and receives a get from a node with an
outdated assignment, which may be A itself. A's memory and clocks are the same as if no pause had happened, so any rule that answers locally in the healthy case returns version 1 here.

A correct get therefore needs a round trip that starts after its arrival, to a party that every successor must reach before it acknowledges a write. Today only the store is such a party.

## Options

| Option | Latency | P2 when the clock stops |
|---|---|---|
| The ownership lease, as for searches | Local | Broken for up to 1 s after A resumes |
| The lease, and the wall clock or `CLOCK_BOOTTIME` | Local | Broken if the hypervisor stops those too, or until the wall clock is corrected |
| The lease, and the router's clock or assignment | 1 RPC | Broken if both were on the paused machine, or the router is cut off from the coordinator |
| Ask the coordinator | 1 RPC | Broken: a deposed leader still names A, and two leaders at once are allowed |
| The session token's sequence number | Local | Holds only for that session's writes, while P2 covers every client's |
| No probe for a found document with a generated id | Local | Broken, since such a document can be replaced or deleted |
| A majority of witnesses, which a successor must also fence | 1 RPC | Holds |
| A store with faster reads | 1 read, after up to 25 ms between probes | Holds |

## Decision

10 ms is possible with witnesses, but that is not small. The head would name the incarnations of three nodes. A get asks two, and a successor must tell
two before its first acknowledgement. A witness has no durable state, and a successor cannot tell a dead one from one that is paused together with A.
After two are lost, as when a whole cluster restarts, it must either wait indefinitely or use a timeout, which trusts a clock again.
Witnesses would so end the property that the bucket alone suffices to recover.

Gets keep their probe. `_mget` shares one probe among its documents, and a search by `ids` avoids it, with the weaker promise P3.
