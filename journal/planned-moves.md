# Planned moves

## Problem

The coordinator assigned a shard to its successor, and only then did the owner stop serving and commit. If that commit could not finish, nobody served the shard
for 30 s. On real machines with one saturated part of the store, 226 shards were released and searches failed with "shard is changing owners".

## Decision

Committing first is useless while requests already go to the successor, so the assignment has to change last.

1. The leader's heartbeat response names the departing shard. The owner commits it and keeps serving.
2. Once such a commit took under 3 s, the shard is `Closing`: writes wait, views are served, and the final commit is uploaded. After 3 s it takes writes again, and that commit becomes an ordinary one.
3. The owner stops serving and reports it at once. The leader assigns the shard, and the successor swaps in the offered head.

Nothing new is stored, and the release itself is unchanged. A plan that an election loses costs nothing: the owner claims its released shard again.
While views are served the final build must wait for the log, where it used to overlap it. We accepted that longer wait for writes, since searches no longer wait for the upload.

## Measured

Simulated time, 6 indexers, 30 bulks a second, half of which span many indexes.

With a slow data prefix, before uploads avoided it, an indexer was told to shed its shards. Failed searches went from 150 to 0 (one seed).

A killed indexer returns and gets 8 shards. Counts are for the 30 s around it, of about 870 bulks and 1,200 searches, for 4 seeds:

| Changes, added to the rows above | Bulks over 400 ms | Searches over 100 ms |
|---|---|---|
| Four steps of 2 shards | 30, 25, 30, 42 | 13, 4, 16, 17 |
| One step of 8 | 15, 14, 5, 22 | 6, 8, 10, 12 |
| The claim is sent twice | 4, 12, 9, 16 | 6, 6, 10, 5 |

We had assumed that small steps are gentler. But a bulk waits for any of its shards, so the number of steps matters and their size hardly does. An indexer that was
ejected still gets one shard per step, since it may relapse. The last row's gain is close to the noise.

## A shorter wait for writes

On real machines a return still gave its 10 s window a bulk p99 of 1,687 ms. Two of its five moves were between other indexers, and two more followed 50 s later.
The slowest bulk of a return, for seeds 0 to 2 of `dunlin-sim load --time-scale 0.2 --searchers 3 --surge-factor 1 --search-rate 20 --services 100 --line-rate 1000 --bulk-rate 30 --client-ids --disturbance indexer-killed`:

| Changes, added to the rows above | Slowest bulk, ms | p90 of its 5 s window, ms |
|---|---|---|
| None | 1,236, 1,094, 1,067 | 548, 463, 371 |
| Shards go only to the returned indexer. It loads id hashes during the first commit, and the offer carries the store's time. | 924, 1,193, 1,126 | 322, 539, 333 |
| All final commits start 1.5 s after the plan, with nearly everything built, and write no checkpoint and rarely a page. | 621, 726, 872 | 313, 305, 303 |

The middle row gains little in simulation, whose shards have few ids and whose builds are free. The last works because the first commits end up to a second apart: the same waits now delay the same bulks.

Filling an indexer took the shard that halved the gap, which is the heaviest. Its source then became the lightest indexer and was filled in turn. A move now takes the shard that
brings its source or target closest to the mean.

An overloaded owner was the slowest to shed. Its departing shard's builds queued for the node's one background permit, and a first commit of over 3 s was followed by a 5 s pause, in which the backlog grew again.
Those builds now need no permit, and the first commit is repeated at once until it is fast. Neither was measured alone.

Two further changes came from real runs, and have no gain of their own in simulation. The owner waits up to 3.5 s for its target's id hashes, since moves of shards with millions of ids delayed writes by up to 2.8 s.
And a returning indexer first gets the shards that it lost, so that no second share of the data goes cold.

We did not build a handover without a final commit, in which the head names both owners' streams and the offer carries the uncommitted records. By arithmetic it saves one store request of three.
It would also make searches wait for the log and a rebuild, and a successor's death would fence the old owner's other shards.

A released shard counts as active for 3 s, so health stays green. `_stats` and `_cat` ask again while the leader says so.

## Splitting `Shard`

The life cycle is one `Phase`. `wait_for_history` returns the only handle to the object table, and `Committer`, `Merger` and `GarbageCollector` are created with it, so none can run early.
The signals and flags of refreshes, commits, merges and releases belong to their modules. Refreshes and the steps of a commit are still methods of `Shard`, and the fields of `ShardState` are still public.
