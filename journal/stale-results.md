# Stale results

In an outage of the store no owner can confirm that it still owns its shards, so after 1.8 s nothing could be searched. A cloud store's bad hour is often the incident itself.
[docs/guarantees.md](../docs/guarantees.md#stale-results) has the behaviour.

## Decisions

The rejected options were reasoned about, not measured.

| Question | Decision | Rejected |
|---|---|---|
| Who answers | The owner, with its newest view, once its last confirmation is 3 s old. The searcher's cached view is the fallback after 5 s of silence, or after 100 ms once the shard has been silent that long. | Only cached views: they are as old as that node's last search, and a node has none of most indexes. |
| How a node learns of the outage | From the owner's answer, so its first search in the outage does not wait. | A flag from the leader, which may fail in the same outage. |
| A search that has no cached view | It keeps waiting for the owner. | Giving up early, which would omit shards in an ordinary failover. |
| Wildcards and keys | After 40 ms a second read asks the catalog's owner, which answers it only without a recent confirmation. Each node reuses the answer for 1 s. Keys need the operator's grace period. | Only the node's caches: an unused key would fail, and a slow read would let an invalidated one through. |
| A token too long to list its shards | It is marked, and its session gets no stale view. | Dropping the sequence numbers silently, which is safe only for confirmed views. |

## Wrong guess: answering at once

The first version answered as soon as the lease had lapsed, and used the cached view after 1 s. Callers that opted in then got stale answers in every failover, 2 s before a complete one.
The simulation's rule of progress failed in seven scenarios. It was first relaxed to accept stale answers. With the waits of 3 s and 5 s, seed 0 of every scenario passes the original rule, which is restored.
A shard's replica kept a view timeout of 1 s, and so used its cached view early, until seed 0 of `paused-in-deletion` showed it.
The cost is that such a caller waits through a failover, and for a probe while the store takes under 3 s.

## Measured

Development builds, 3 indexers and 3 searchers on two shared cores, 40 indexes, and 10 searches a second with an API key and the option. Each fault lasts 30 s, and 170 searches from its 3rd second on count.
One run each, in ms. None failed.

| Store | First version: p50, p99 | Now |
|---|---|---|
| 2 s slower, with 10% errors | 4, 12 | 482, 860 |
| 3 s slower | 2, 44 | 3, 8 |
| Down | 2, 44 | 2, 44 |

In an outage of 10 minutes, with a release build, all 5,870 such searches succeeded: p50 3 ms, p99 47 ms and at most 92 ms. The target of 250 ms has not been measured at peak load.

The simulation sends a fifth of its searches with the option. It checks the permission, and that a stale part is the state at one sequence number: no lower than its age and the
sent token require, and no higher than the returned token.

Removing each of the four `stale-*` safety rules is caught: the permission by seed 0, the token and the age by seed 22, and the label by seed 828.

## Limits

- Without its owner, a shard's indexes can differ in age: each cached view is from that index's last search on that node, and nothing else has the later state. Making them equal means omitting
  the older ones, which hides the data that the search opted in to see. Each has its own `age_ms`.
- A wildcard that allows only partial results gets 503 in an outage. Its names need the catalog, and an old alias could return another index's lines without a label.
- A cached set is dropped after 10 minutes without a search.
