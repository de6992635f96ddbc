# Placement by zone

## Problem

Placement ignored zones, so two thirds of the bytes between nodes crossed them. The target is 140 bytes per line.

The measurement has 9 indexers, 12 searchers and 3 coordinators in three zones, as processes on four cores, with packet counters between the zones' addresses. The load is 50 s of
`dunlin-bench surge --sparse --control` at 40,000 lines and about 250 searches a second, on 1,400 indexes. Two runs before the change had 266 and 300 bytes per line.

| Call | Bytes per line, within and between zones |
|---|--:|
| Chunks from owners | 133 to 137 |
| Write batches | 107 to 109 |
| Chunks from other searchers | 91 to 95 |
| Responses of roots | 45 |

## The floor

Every index of that run has one shard, so a router has no choice: two thirds of the write batches, 72 bytes, cross whatever we do. Most units have one replica, so 30 bytes of responses cross too.
That leaves 38 bytes for all fills, which had 150.

## Options

Only the last was built and measured. The other figures are estimates from `dunlin_fill_missed_bytes_total`.

| Option | Bytes per line | Why not |
|---|--:|---|
| Spread every unit's replicas, and prefer the local one. This was the plan. | About 250 | A second replica in another zone receives every fresh segment, which costs about five times the responses that it saves. Ranges of small indexes have one replica and owners in every zone. |
| Also put the first replica in the owner's zone, and split ranges by zone | About 165 | The second replica of the four busiest indexes still costs about 30. |
| All replicas in the owner's zone | About 135 | The loss of that zone leaves a large unit without a warm copy, and a busy one needs more than one zone's searchers. |
| Two replicas in the owner's zone, the rest and the standbys spread | 137 | Chosen |

## Design

- **The table has each shard's zone.** It follows the owner, by one shard in 32 per second, and at once if the zone has no searcher. Searchers could derive it from the owners, but a failover would then make all of
  an indexer's small indexes cold in the same instant.
- **A unit's key names its shard or zone**, so the planner needs no further report. A range of small indexes is one unit per zone. It costs a prefix wildcard up to three searchers instead of one.
  When a zone fails, the shards that move are those whose searchers failed with them, so no other cache is lost.
- **A zone is a preference**, worth 0.6 of a searcher's load limit. An overloaded searcher sheds replicas to any zone. A replica returns only to a searcher that would not shed it again.
- **A large unit has two replicas in one zone only if it has a standby in another.** A small one reloads within the failover of its owner.
- **A standby without a sibling in its zone reads the store**, and skips fresh segments. A GET costs as much as 20 KB between zones. GETs rose from 53 to 61 a second, and store bytes from 41 to 88 per line.
  The standby lacks a merge's output until its commit, at most 10 s.
- **The fill tree has a subtree per zone**, with its top in the owner's zone.
- **Only searches for hits prefer their zone.** An aggregation's response is small, and three zones would each compute and cache it.
- **Generated ids prefer a shard of the router's zone**, up to that zone's share of the index's shards, and not if its owner is busy. The measured run has no index with several shards, so only a unit test covers this.
- **Balancing and drains keep a shard in its zone** where they can. A failover does not: the next indexer of that zone is the most likely to fail too.

The standbys of large units were removed once shard units were small, and [restored](bugs/lost-zone-leaves-busy-units-cold.md) for other zones.

## What went wrong

- A replica first returned to its zone only if the target stayed under 80% of its load limit. One replica of a busy unit exceeds that by itself in an idle tier, so the units with the most bytes never moved. A test of the planner showed it.
- The new keys changed the placement in a test of the cache of leaf results, which then failed. The cause was older: a cached leaf merged before the next leaf's request was created, which changed that request's key.
  All requests are now created first.

The gains of the single parts were not measured.

## With investigations

The surge's default workload has since gained drill-down steps and wide searches. On three shared cores it had 173 bytes per line between zones, 201 in a later build, and 234 and 283 in the latest. `--sparse` had 129 and 136. Other jobs loaded those cores, so the rise may be a regression or noise. Writes, responses of roots, leaf requests
and key filters are 190 of the bytes that nodes send per line, and two thirds of those are 127. So 140 leaves that workload almost nothing for fills. Nothing was tried against it.
