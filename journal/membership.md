# Membership and the coordinator

## Problem

An indexer's death must be acted on within about 1 s, 1,300 searchers join at once and each must be ready in 1.5 s, and the
only shared service is a store with 50-300 ms latency and a request limit per prefix. Safety comes from fencing, so the
coordinator's real risk is doing harm: moving shards or changing cells when nothing was wrong.

## Options

These were decided by arithmetic; only the last was built.

| Option | Why not |
|---|---|
| Heartbeats as store objects | 1,500 nodes at 2 a second are 3,000 PUT/s, and a 1 s stall looks like a death. |
| Gossip | No single place decides cells and assignments, and convergence takes several rounds. |
| Periodic heartbeats whose responses carry the state | A change waits for the next period, which is on the failover path. |
| Long-poll heartbeats to an elected leader | Chosen. One call is both the liveness signal and the watch. |

The leader encodes each delta once, and batches changes for 100 µs per member, up to 400 ms.

## Doing no harm

| Hazard | Rule |
|---|---|
| A new leader starts empty | It adopts the newest state that it or any member holds, and announces itself to those members. Searchers therefore poll the store about 100 times a second in total. |
| The leader was paused | A gap between its own ticks suspends removals. |
| The leader is cut off | Hearing from nobody for 0.7 s suspends removals, before the first 1 s timeout can fire. After 3 s it resigns. |
| The store is down, or the leader was replaced unawares | Shards move only while its record was renewed within 4 s. Otherwise it tells members, who then fence nobody and look for another leader. |
| Indexers notice the end of an outage at different times | Isolation from the store needs a minority, a later renewal by the leader, and 1.5 s of both. |
| An indexer flaps | After it returns, nothing is rebalanced for 15 s. |

## What failed

The first version collapsed at about 4,000 members in one process, and had not recovered after 60 s. Each member copied its
whole state for each update, so members fell behind, were removed, rejoined and asked for snapshots. Two changes went in
together, so their separate gains are unknown: a delta is applied in place, and when over 5% of searchers are silent at once
their timeout is 5 times longer. The second batch of 1,300 joins went from a median of 1.32 s on 32 threads to 0.79 s on 8.

An election at 5,000 members then did not finish. By our count the announcements, which kept a second connection to every
member for a minute, took the process past its 20,000 descriptors. They are now closed at once, and the election finished.

## Measured

`cargo run --release -p dunlin-cluster --example membership_scale -- 5000`. Real sockets, a store with cloud latency, all
members on 8 threads of one process and the coordinator on one more. The 32-core machine had a load average of 30 to 75.

| Figure | 1,562 members | 5,062 members |
|---|---|---|
| Until a new searcher is ready | 1,300 at once, 5 runs: p50 0.39-0.55 s, p99 0.66-0.85 s, maximum 0.92-1.29 s | the last 900, 2 runs: p50 1.35-1.36 s, maximum 1.95-1.98 s |
| Coordinator CPU, steady | 10% of a core | 24-25% |
| Leader killed, until all follow the standby | 3.4 s, nobody removed | 3.7 s, nobody removed |
| Scale-in to 200 | 0.08 s | 0.31 s |

In the two runs at the highest machine load, 25 and 74 starved members were removed on the way from 2,862 to 4,162, and one
of those runs did not finish its last batch within 20 s. Its cause was not found. The members' threads were the bottleneck
(the coordinator stayed under half a core), and the run's sockets nearly filled the ephemeral port range.

## Not handled

An indexer whose log uploads succeed, but which never claims a shard, keeps its assignment. A leader that
reaches only a minority assigns everything to that minority.
