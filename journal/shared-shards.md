# Indexes share shards

## Problem

One index per service means 40,000 indexes, most nearly idle and a few enormous. With a shard per index, a commit every 10 s
is a bundle and a head swap each: up to 8,000 PUT/s, against 3,500 per prefix, and a failover reads about 670 heads. With 8
shards for each of 60 indexers it is 96 PUT/s and 8 heads. These are estimates; a shard per index was not built.

Why 8: a failed indexer's load spreads over up to 8 others, and a move shifts an eighth of a node.

## Decisions

- **Shards are only added**, 8 per ready indexer, and counted in the leader record before they are assigned. A new indexer
  gets new, empty shards, so joining moves nothing by itself.
- **Placement takes indexers in turn**, and each offers its shard with the fewest indexes. "The shard with the fewest
  indexes" alone would put all of the next day's daily indexes on a new indexer. A new index's rate is unknown, so it is not used.
- **A hot index grows by half**, at most every 10 s, onto the indexers that hold the least of it. Doubling gets there sooner,
  but the set never shrinks, and each shard adds a view check and segments to every search.
- **Growth ends at one shard per indexer**, or four. `hot-index` grew to 32 shards on 10 indexers. The last 22 added no CPU, since one shard takes about 270,000 lines/s on four cores,
  but each added a call and about ten fresh or late segments to every search. The cost is that a failed indexer's share of the index moves to one successor, not to three.
- **Balancing is reluctant**, since a move makes the shard's requests wait for a commit and a claim, and a surge is the
  worst time for that. It starts when an indexer has under 60% of both the mean weight and the mean shard count, or has over
  120% of the weight and has been above 75% of its CPU or queue for 20 s. A weight is the smoothed write rate plus a base, so idle shards spread too. Each move must narrow a gap by a tenth of that gap or of the shard's weight,
  so moves end. Shard 0 is not moved for balance, because every wildcard waits for it.
- **Cells fill oldest first.** A replacement repairs its cell, and growth leaves full cells as they are.

The first version balanced on weight alone and made all its moves at once. In the surge benchmark's smoke profile it moved a
shard 5 s into a fault-free phase, and 7 shards within 0.9 s when a failed indexer returned, which took the run's
acknowledgement p99 to 593-703 ms. Skew alone now moves nothing, and a step moves one shard in 32, about every 2 s. The gain of
that change was not measured.

The thresholds are reasoned, not tuned. The tests show that a skewed load is spread and then stays put for 300 s.

## Cost

Indexes on one shard share its failover and its commit. One index's client ids stay on its home shards, so they do not
benefit from growth.
