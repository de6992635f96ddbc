# Planned moves

## Problem

The coordinator assigned a shard to its successor, and only then did the owner stop serving and commit. If that commit could not finish, nobody served the shard
for 30 s. On real machines with one saturated part of the store, 226 shards were released and searches failed with "shard is changing owners".

## Decision

Committing first is useless while requests already go to the successor, so the assignment has to change last.

1. The leader's heartbeat response names the departing shard. The owner commits it and keeps serving.
2. If that took under 3 s, the shard is `Closing`: writes wait, views are served, and the final commit is uploaded. After 3 s it takes writes again, and that commit becomes an ordinary one.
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

**A return still misses the acknowledgement target in its own window**: 1.2% of 30 s, which is 0.1% of a 300 s surge. A write that meets a move waits for up to four
store requests in series. Removing them needs a head that names both owners' streams, which changes the ownership protocol and was not tried.

## Splitting `Shard`

The three life-cycle booleans are one `Phase`. The refresher, committer and merger are still methods of `Shard`, and "history is loaded" is still a check, not a type.
