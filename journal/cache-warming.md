# Warming the last hour

## Problem

With a full hour, `surge --profile local` had a p99 of 2 to 7 s, and its slow searches waited for bytes (`diverse-workload.md`). These are the counters of ec56f24a with 100 M lines, 30 s into the timeline and 15 s after 19 searchers had joined.

| Cause | Evidence |
|---|---|
| Bytes were loaded only while a search waited for them. | The tier held 4.7 GB of its 30 GB. The hour has 7.8 GB. |
| A join moved almost nothing. | The 19 new searchers held 0.9 GB and had used 5 CPU-seconds. One replica could leave a searcher per second, at 18 MB/s. |
| Owners lack part of the hour. | 15,000 disk misses and 10,000 store reads. Their caches are sized for 80 bytes per line; the data has 82, and merges need room too. |
| A full write queue dropped segments on the owner. | 215 to 247 dropped inserts in a preload of 21 M lines. |
| A round sent all its requests at once, up to 48 MB, and each response was compressed. | From the code; not measured apart. |

A source needs its whole row group, so 100 scattered hits read about 270 MB. No owner can do that often, so the hour must be in the tier's memory once. At `local` that is 19 GB of 31 GB,
which 22 searchers at 120 MB/s load in 7 s.

## Design

| Change | Cost |
|---|---|
| The unit that serves a segment's fetches is its home. From a root's second search for hits, the home loads the segment whole, by demand per byte, in up to 60% of its cache. Large segments come from the store, which spares the owner. | Every lasting segment of a searched index is read once, and again when its home changes. New searchers peak at 1.7 GB instead of 1.0. |
| Other searchers ask the home's memory first. | One more round trip while the home is cold. |
| A round has 4 MB in flight. Responses of 1 MB or more are not compressed. | About 1.4 times the bytes for those, also between zones. |
| A home's bytes count as working set. A searcher over the memory limit gives up 150 MB per core in each plan, and moves run at 60 MB/s. | More moves during scale-out. |
| Spills and streamed merges wait while the disk's queue is half full. | A slow cache disk slows a merge to 30 MB/s. |

Not built: mapping the owner's files, so that a fetch touches only its pages, since those could not be verified. Not tried: smaller shard units, and warming the columns of shard units' replicas.

## Results

`dunlin-bench surge --profile local --time-scale 0.25 --line-rate 26400 --preload-lines 99844800 --preload-seconds 60`: 40% of the profile's data at its full search rate. It ran on 18 cores of a shared
machine, with disk caches in memory. The runs alternated. The full size was not measured here.

| Two runs each; latencies in ms | ec56f24a | d0261485 |
|---|--:|--:|
| **Searches up to 1 h: p99** | **432, 305** | **61, 87** |
| p50 | 2.9, 2.4 | 2.3, 3.8 |
| Worst 10 s window | 5,091, 649 | 279, 333 |
| Failed searches; none was wrong | 32, 14 | 0, 1 |
| Newest lines: p99 | 255, 233 | 29, 40 |
| Id look-ups | 593, 516 | 40, 82 |
| Drill-down steps | 1,227, 655 | 399, 501 |
| Wide traces | 1,329, 1,482 | 769, 1,227 |
| Errors by service | 1,369, 1,156 | 1,621, 746 |
| Plateau bytes per line from owners | 1,172, 1,281 | 447, 439 |
| From peers | 2,498, 2,232 | 2,402, 3,952 |
| From the store | 738, 521 | 665, 811 |
| Idle searcher, MB resident (target 30) | 26.7, 25.6 | 31.0, 30.4 |

The last row's rise was not traced. A new searcher may already be loading when it is sampled.

With 21 M lines on 5 cores, one run each, the p99 was 63 ms before, 47 ms with the first three changes and 71 ms with all. That size never showed the problem, and its tail was mostly CPU contention, so the gain of each
change by itself is unknown. Its counts are usable: the plateau's bytes from owners fell from 1,471 to 1,021 and 547 per line, and the last change left no dropped insert.

## Aged segments

The slowest searches still had one or two waits of about 290 ms, and nearly all covered a whole hour. A temporary log of every store read and every warming load showed why.

| Cause | Evidence | Change |
|---|---|---|
| A full owner evicts its oldest large segments first. | With 86 bytes per line and a disk cache for 75, it lacked large segments from an age of 28 minutes on. | A large segment's demand doubles for each 8 minutes of age. From 25 minutes on, one search of any kind reports it. |
| Warmed chunks were evicted, since searches read few of them. | Segments that a home loaded in second 3 were read from the store there in seconds 20 to 50. | A home marks the chunks of aged segments as used every 4 s. It warms only the memory that searched columns and derived data leave. |
| Homes ignored their disk caches. | From the code | What does not fit in memory goes to up to 60% of the disk cache, and homes serve chunks from there. |
| A moved home served with only the chunks that searches had lately read. | From the code | It first loads the aged segments that the old home has. Twice as many bytes may move in each plan. |
| A busy home's timeout of 15 ms sent the read on to the store. | From the code | The next source is asked too, and the home's answer still counts. |
| Warming small segments used the owner's rate for urgent reads. | Searches of five minutes of small indexes waited 200 to 400 ms in the first 10 s. | Segments of 128 KiB or more come from the store. |

`dunlin-bench surge --profile local --time-scale 0.25 --line-rate 13200 --preload-lines 49920000 --indexer-count 1 --searcher-count 1 --surge-searcher-count 3 --search-rate 20`: a fifth of the data, on 8 cores of a busy machine.
There is one run of each, in this order and without LTO. Changes to filters and wide searches came in between.

| p99, ms | Offloading only | Aged first, from 32 minutes; disk; moves | And the home's hedge, and spare memory | And renewals, graded age, small segments |
|---|--:|--:|--:|--:|
| **Searches up to 1 h** | **187** | **131** | **175** | **65** |
| Worst 10 s window | 649 | 582 | 624 | 463 |
| Id look-ups | 317 | 305 | 299 | 55 |
| Drill-down steps | 582 | 357 | 262 | 132 |
| Logged slow searches of one index on the plateau, count | 36 | 17 | 21 | 1 |

The wrong guess was that loading the right segments first would suffice. The middle columns gained little, because those segments were also the first to be evicted.

Not built: asking the owner which segments it lacks, since age predicts that without a message; and evicting the largest indexes first on the owner, since those are also the most searched.

## At full size

`dunlin-bench surge --profile local --time-scale 0.35`, alternately, on one 32-core machine. `docs/performance.md` has the main table. **The target is missed, and the p99 is no better than that of dfd576cd.** No answer was wrong.
b2ba2af0 also has other work on scans, runs and wide searches. Virtual CPUs waited 1,439, 20 and 11 s for their host in the runs of dfd576cd, and 522, 14 and 1,006 s in the others, so only the second pair is clean.

| p99 of the second pair's window from, ms | 0 s | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 | 140 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| dfd576cd | failed | 7,211 | 1,998 | 8,046 | 5,852 | 1,342 | 689 | 343 | 576 | 3,702 | 576 | 281 | 273 | 537 | 792 |
| b2ba2af0 | 10,014 | 4,796 | 1,755 | 2,802 | 1,670 | 132 | 144 | 75 | 61 | 76 | 54 | 49 | 54 | 4,298 | 5,736 |

The ramp begins at 21 s, the plateau at 63 s and scale-in at 126 s.

| Three runs each | dfd576cd | b2ba2af0 |
|---|--:|--:|
| Newest lines: p99, ms | failed; 976; 1,558 | 1,439; 1,468; 2,562 |
| Id look-ups | failed; 1,721; 1,809 | 2,229; 1,939; 3,777 |
| Drill-down steps | failed; 5,568; 3,095 | 1,827; 1,901; 3,189 |
| Wide traces | failed; failed; 4,473 | 6,464; 6,089; 9,434 |
| Plateau bytes per line from owners | 1,270; 1,076; 1,241 | 287; 288; 348 |
| From the store | 1,579; 472; 632 | 833; 886; 1,278 |
| Peak MB of a normal searcher, of 4,096 | 4,059; 4,055; 4,018 | 4,033; 4,045; 4,043 |
| Idle searcher, MB | 22.8; 22.8; 22.5 | 25.4; 25.0; 25.6 |

- **A warm tier meets the target, and the transitions do not.** The tier is on target about 30 s after the new searchers start.
- **Scale-in became several times slower.** The likely cause is that the first three searchers now give up most of their bytes, and must take back 19 GB in 21 s at about 180 MB/s each. That was not traced.
- Slow searches of one index in those phases wait 0.5 to 1.1 s for bytes, and under 20 ms for a core. The candidates are consecutive rounds on the store, and the 64 MB per core that large rounds may pin.
- The wrong guess was that four searchers stand for 22. There, one searcher takes back three quarters of 4 GB, and scale-in had a p99 of 100 to 160 ms.
- The full timeline gives empty caches 60 s and scale-in 48 s. It was not run, so how much of the miss is due to the short one is unknown.

## The cost with `--sparse`

The reduced cluster of "Aged segments" with `--sparse --preload-lines 6000000 --search-rate 80`, alternately, on a busy machine. b2ba2af0 was built without LTO.

| | dfd576cd | b2ba2af0 |
|---|--:|--:|
| p99, ms | 17.5; 20.5; 10.8 | 29.1; 11.7; 13.0 |
| Searcher CPU on the plateau, cores | 0.78; 0.74; 0.77 | 0.82; 0.80; 0.84 |
| Fill bytes per line | 512; 494; 497 | 724; 699; 648 |

Latency is within the noise. Warming loads a third more bytes.

## What remains

- Empty caches and scale-in, as above. A draining home could send its aged segments ahead, or the searchers that will remain could keep them on disk.
- A home timeout of 100 ms made a search that met a paused searcher take 340 ms, and one of 50 ms delayed the next search too. The hedge's delay now grows from 15 ms with the batch.
- A new searcher's start is unchanged, at 0.7 to 1.2 s for the slowest of 19. By the code, it waits for three store requests in sequence: the leader record, the leader's renewal, and the record again. They prove that
  both use one bucket, so they stay.

## Small chunks first

### What a trace showed

At `tenth`, 5e830a66 still warmed 170 to 320 MB/s on the plateau, and its 20 first searchers had 1.6 to 2.1 GB each for chunks, against an hour of 3.15 GB each.
A temporary patch logged every load, miss and read of a chunk in `tests/scale/run_surge_namespaces.py --profile smoke`: 100 indexes, an hour of 3.9 GB, and 4 to 30 searchers of 824 MB.

| MB loaded in one run of 5e830a66 | First load in the tier | Further copy | Again after an eviction | Of all those, never read |
|---|--:|--:|--:|--:|
| Searches and fetches | 2,096 | 1,169 | 740 | 159 |
| Warming | 1,462 | 695 | 267 | 485 |
| Moved and new replicas | 0 | 2,006 | 1,069 | 714 |
| Standbys | 0 | 3,027 | 0 | 2,562 |
| Repeated misses, prefetches and children | 472 | 738 | 225 | 212 |

**Wrong guesses.** Warming was a sixth of the bytes, not most, and four fifths of it were read or sent on. Eviction cycles were rare before scale-in, which had 78% of the repeated loads. Copies for placement were the largest cause.
Searches also read more than the 35 bytes per row that had been assumed: two thirds of the loaded bytes of large segments, at some time. But how often they read a chunk follows its size:

| Chunk, KiB | To 64 | To 112 | To 128 | To 200 | Larger |
|---|--:|--:|--:|--:|--:|
| Share of the warmed segments' bytes, % | 29 | 30 | 3 | 21 | 16 |
| Intervals of 10 s with a read by a search, as % of the segment's most read chunk's | 19 to 47 | 25 to 30 | 10 | 4 to 7 | 1 to 2 |

A column of under four bytes per row is a code or a number, and a larger one holds identifiers or the variable parts of texts. So the size tells what to load, without any knowledge of fields or searches.

### Changes

| Change | What it replaced |
|---|---|
| A home loads the chunks of up to 120 KiB of all its segments, and then the others at 5 MB/s per core, two reads at a time. | Whole segments at 120 MB/s, so a small tier warmed the identifiers of some segments and no column of the others |
| It loads only what the cache would keep until the next use (`cache-eviction.md`). | A share of 60%, and an estimate of spare memory that left out ranges |
| The searcher that runs a segment reports it, once a minute. Mostly it is the home itself. | Every root did, every 20 s: 0.75 calls per search at `tenth` |
| A moved home copies its small chunks from the old one, if it has room. | Aged segments whole |
| Misses that a home or an owner has served are counted by chunk. | By segment, so each third look-up copied an identifier column that no other needed |
| Segments are warmed from 256 KiB on. | From 1 MiB. On the plateau 4% of the searches waited for a further column of a smaller one, and as many for its rows. |

One run each. The second also has the smaller shard units of `unit-sizes.md` and the new eviction, and lacks the last row above and the limit of two reads, so **no change has a figure of its own**.

| | 5e830a66 | After |
|---|--:|--:|
| Recent bytes that searches and fetches waited for, MB: ramp; plateau; scale-in | 749; 72; 262 | 141; 35; 126 |
| Their rounds of over 100 ms, likewise | 53; 5; 41 | 8; 0; 8 |
| Warmed bytes; of those loaded again after an eviction, MB | 2,424; 267 | 1,895; 73 |
| Surge p99; worst window, ms | 88; 1,036 | 56; 228 |
| Searches that timed out from empty caches | 1 | 16 |

The timeouts waited for owners, which then still queued reads. With owners that decline them, a run on 1,400 indexes had none.

Not built: warming on only one replica of a home, since fetches would lose their hedge; and pacing the sender of a move, which the planner does.
