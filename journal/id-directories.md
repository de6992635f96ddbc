# Id directories

## The problem

A look-up of an id read a footer and a filter chunk of every segment in range: 296 to 474 GETs per shard at 15 M rows ([baseline](scale-baseline.md)), and a derived 6,000 at 900 TB. The target is 110.

## Decisions

[docs/storage.md](../docs/storage.md#id-directory) has the rules. The rejected options were judged by estimates, and were not built.

| Question | Chosen | Rejected |
|---|---|---|
| What does a directory name? | Segment ids. It is then never outdated, views and leases need not mention it, and one rule erases deleted, expired and merged rows. A merge of segments discards the work on them, so only settled segments enter. | Indexes, sequence ranges and time ranges, as first planned. They survive merges and could cover the last hour. But a point in time must not use a later directory, and erasure must track which ranges lost rows. |
| Where do keys come from? | The columns, so segments without a filter and those of every earlier format enter. | The groups' Bloom filters, transposed. That reads 32 bytes per group, or 15 MB per shard at 900 TB, with hundreds of false positives. |
| How is a chunk laid out? | One Elias-Fano list per segment. A reader skips lists by their counts, and a merge sorts nothing. | One list of (key, segment). With skewed sizes it needs an entropy code for the segment, and a key that all segments have makes chunks uneven. |
| How is a chunk found? | Equal lengths with 2% of padding, and a list of the longer chunks. | A table in the manifest has about 1.5 MB per shard at 900 TB, and one in the object doubles the rounds. Dropping key bits to fit would spread through merges. |
| How wide is a key? | 32 bits: a derived 3.5 false segments per shard at 15 billion keys. | Each further bit adds about 8% to the size. |
| Which keys? | Identifiers, long parts, long numbers, quoted numbers and the periods of dates, so that a condition holds whatever a segment's columns. | Words. Every cold search for a common word would pay a round. |
| When does a search use them? | If it would load over 32 old segments that its node lacks. | Always. Each id has another chunk, so a warm look-up would wait for the store. |

## Measurements

`scale cold-ids --quick`: 4 M rows in 1,400 indexes, about 270 segments on each of 7 shards, with the development profile on three shared cores. One run each, with two absent ids of each kind.

| Version | Trace id: GETs, MB per shard | Numeric id |
|---|--:|--:|
| Only segments whose newest row is an hour old | 129, 7.5 | 169, 10.6 |
| Also quiet late lines and keys of dates, rebased on the key filters of wide searches | 154, 10.8 | about 149, 10.1 |
| Segments whose oldest row is an hour old, and no key filters for them | 28, 4.8 | 15, 3.2 |

The slowest look-up in all indexes went from 2,466 to 1,238 ms. In the last run the samples had 98 to 289 GETs in all.

- **A wrong guess** was that late lines were the segments left over. A searcher's counters showed 1,000 segments with a recent end and weeks of rows: a small buffer is built into one segment whatever its timestamps.
- **A number of 12 to 15 digits** is also compared with an undeclared field's dates, as epoch milliseconds. Without keys for dates, such an id could use no directory.
- **Key filters** of wide searches loaded the small segments that the directories had just ruled out. A look-up of old lines now builds only those of recent segments.

### Larger sizes

Release builds, one run each, with three absent ids of each kind. The figures are per shard, and count every read of the bucket during a sample.

| Rows | Segments | Trace id: GETs, MB | Numeric id | Slowest look-up in all indexes (ms) |
|--:|--:|--:|--:|--:|
| 4 M | 258 | 8.7, 0.9 | 10.5, 1.1 | 1,166 |
| 15 M | 362 | 13.7, 2.8 | 14.1, 2.3 | 1,180 |
| 60 M | 280 | 45.5, 37.0 | 24.4, 5.6 | 3,443 |

At 60 M rows the trace exceeds the 7.2 MB of 110 reads of 64 KB, and a look-up in one index took up to 2,227 ms, against 2,000.
The bytes looked like a cost per row. A replay on a bucket of 24 M rows showed that the look-up's own chunks were 0.14 MB per shard, and that 96% of the searcher's reads were its warming:
small indexes merge old rows with current ones, and a new searcher loads every segment that has a row of the last hour. That was not checked at 60 M. The benchmark now reports a search's own chunks apart.

**A billion short lines** (`scale short-lines`: a timestamp and an id that four lines share, 11.7 GB in 1,400 indexes, 518 segments on each of 7 shards).
Three absent ids, each on a new searcher, took 54 GETs and 0.9 MB of chunks in all, or **7.7 GETs per shard**, and searched no segment. The benchmark itself did not finish, so those were sent by hand:

- One indexer wrote a directory about every 15 s while mostly idle, since it reads uncached segments at the rate of rewrites. The load took 15 minutes, and 3 minutes later a look-up still needed 310 GETs per shard.
  Six more indexers then took the shards over, and finished in under 2 minutes. A backfill thus gets its directories much later than its rows.
- The bucket had reached 27 GB with replaced objects, so 4 GB of the oldest segment objects were deleted first. The look-ups read none of them.
- The store had no latency, and no id with hits was looked up. At 20 M lines the whole benchmark ran: 20 GETs per shard, and 771 ms at most with hits.

Derived for 900 TB: a shard's 15 billion keys take about 30 GB, in 15 to 60 directories of 0.5 to 2 GiB and up to 15 smaller ones. A look-up then reads 30 to 75 chunks of 32 KiB per shard,
and about 7 more for 3.5 false segments. Second copies and the segments in no directory come on top.

## Costs

| Cost | Figure |
|---|---|
| Stored bytes | 1.2 per line of the reference corpus in one segment of 1 M lines, beside that segment's 54.4 (`segment_bench`). Small segments have about twice as many per key (derived). |
| CPU of a build | 70, 74 and 89 ns per line, in the background, beside about 1,100 for the segment |
| Reads | Each segment's columns once more, from the indexer's disk cache or at the rate of rewrites |
| PUTs | One for each build or merge, and an early commit. A shard plans every 15 s. They were not measured under a surge. |
| Erasure | A directory with a dropped segment is rewritten after 45 minutes, and removed after 57 if that fails. Continuous expiry therefore rewrites the oldest directories hourly. |

Segments of the last hour are in no directory. With every cache empty they still cost their own reads.
