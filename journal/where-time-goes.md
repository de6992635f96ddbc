# Where the time goes

## The redesigned search tier

**Questions, written before the runs.** One machine with a namespace for each node holds a sixteenth of `tenth`'s hour. Its plateau has a p99 of 35 ms, so it shows the transitions and the bytes, but not the tail of 150 machines.
On one layout of machines, what do `tenth` and `hot-index` take before and after the changes to units, fills, calls and owners, and what makes the remaining searches slow?

**Answer.** `local` [became slower](#what-the-changes-cost). At `tenth`, the quiet plateau's p99 fell from 320-970 ms to 107-280, beside a limit of about 90 on these links. The whole surge still misses by 8 to 65 times.
Its tail now comes from a cold start that lasts into the ramp, from indexers whose hosts take half of their CPU, and from scale-in. `hot-index` still collapses.

### Four runs of `tenth`

One run each on 171 machines, without link-time optimization, with compressed bulks. An indexer preloaded on 8 cores and was then pinned to 2. Hosts took 10% of the searchers' CPU, and up to half of single indexers', at other times in each run.
For 9b7ab110 we chose the indexers that lost least in a short test, which predicted nothing. **No run counts by the benchmark's rules:** in three, the results of the generator with the largest service are missing, so their counts cover five sixths of the searches, and two audits were ended early.

| | Target | 5e830a66, before | 9b7ab110 | f0c8363c | a92478da, last |
|---|--:|--:|--:|--:|--:|
| Generators in the figures, of 6 | | 5 | 5 | 6 | 5 |
| Surge: p99, ms | 100 | 2,747 | failed | 832 | 6,464 |
| Surge: p50, ms | 20 | 35 | 32 | 22.5 | 29 |
| Lowest p99 of the plateau's windows, ms | | 320 | 147 | 107 | 197 |
| The window in which the hot services change: p99; failed | 500; 0 | failed; 489 | 1,809; 4 | 1,637; 0 | 1,424; only wide ones |
| Failed searches; of those, from empty caches | 0 | 4,336; 2,510 | 13,815; 4,462 | 3,880; 3,315 | 5,840; 2,989 |
| Failed bulks; of those, from empty caches | 0 | 634; 634 | 502; 0 | 3,166; 0 | 5,924; 0 |
| Wide traces: p50, ms | | 2,945 | 892 | 279 | [failed](bugs/wide-searches-hang-after-shard-moves.md) |
| Seconds 210 to 265: fills, MB/s | 140 | 929 | 1,195 | 333 | 988 |
| Searchers' CPU per search, ms | 11 | 17.3 | 15.7 | 10.8 | 14.7 |
| Leaf, shard and partition calls per search | | 6.7 | 4.6 | 3.1 | 4.4 |
| Wait for views per search, ms | | 91 | 5.3 | 6.1 | 669 |
| The links' round trip: p50; p99; p99.9, ms | | 3.4; 54; 181 | 2.8; 27; 64 | 2.8; 32; 91 | 2.8; 38; 108 |
| Wrong answers; checked | 0 | 0; 46,424 | 0; 60,466 | 0; 62,892 | 0; 52,567 |

The last two differ by three small changes, and mostly by their hosts. In the last, one indexer lost about 3 of 8 cores from second 150 to 330, two others lost 2 to 3 at times, and shards moved about 55 times.
The limit is counted as before: four round trips and 3 ms make a p50 of 14 ms, and with ten calls one search in 100 meets the links' p99.9.

### Phases of f0c8363c

A searcher has finished a phase once it coordinates no further search of up to 50 indexes that takes over 1 s. Shares are of two-core machines, of which one core serves the tunnel. No searcher has a disk cache.

| Phase | Half, 90%, last (s) | Before | Limit (s) | User, kernel, idle, stolen (%) | Fills, MB/s | Longest phase of the slow narrow searches |
|---|---|---|--:|---|--:|---|
| Empty caches | 95, 110, 115 | 110, 170, 170 | 22 | 21, 34, 31, 14 | 1,044 | views 23%, the store 23%, owners' bytes 14%, an unanswered leaf 10% |
| Scale-out | 35, 50, 205 | not finished | 13 | 8, 15, 67, 9 | 2,499 | views 18%, the store 18%, owners' bytes 14%, fetches 12% |
| Plateau | | | | 11, 11, 68, 11 | 333 | views 74%, fetches 8% |
| The hot services change | 0, 80, 85 | 60, 80, 80 | 2 | 12, 13, 65, 9 | 977 | a core 35%, views 20%, gates 18% |
| Scale-in | not finished | not finished | 22 | 23, 27, 33, 17 | 1,322 | views 36%, the store 15%, fetches 10% |

The last of scale-out and of the hot change are late because of slow indexers, from second 250 on.

### What stands in the way, worst first

1. **An indexer that loses half of its CPU.** Searches add only 0.3 cores to an indexer now (0.6 before), but it needs 1.1 of its 2. Its commits then fall behind, bulks get 429, and views take seconds. Quarantines move its shards, and alternate when several are slow.
   Views are the longest phase of 70% of the plateau's slow searches. This cause failed the bulks of the last three runs after their cold start, and none of the first, so the changes may have made it worse.
2. **The cold start lasts 110 s,** half of it in the ramp. Twenty one-core searchers receive 52 MB/s each, and the hour has 63 GB. Owners no longer send 600 MB/s, which saved the bulks but made the store's 4,400 reads a second the limit: 9b7ab110 asked for 6,700, and f0c8363c for 2,900.
3. **Scale-in still moves 690 MB/s.** Searches read 58 to 80 of a row's 85 bytes, so twenty caches cannot keep them beside partitions and derived data.
4. **A newly hot index queues for about 5 s** on its newest homes, until they have more replicas.
5. **Wide searches and look-ups wait for the slowest of up to six owners,** without leases. Look-ups are a tenth of the searches, with a p90 of 233 ms.
6. **Fills are 1,733 bytes per line** against 700: new replicas, each replica's copy of fresh segments, and the partitions' second copy.

### `hot-index`

One run each, with 5 to 38 searchers of 8 cores. The last was ended after 270 s. `cost-gates.md` has the first column.

| | 0.5.0 | 9b7ab110 | a92478da |
|---|--:|--:|--:|
| From empty caches, first minute: answered of 574 a second | 229 | 0.7 | 0.6 |
| Plateau: answered of 4,300 a second | 2,015 | 1,745 | 2,191 |
| CPU per answer, ms; the tier has 70 | 94 | 82 | 68 |
| Leaf and shard calls per answer | 52 | 34 | 29 |

Searchers use 4.2 of their 8 cores: tunnels and hosts take 2, and the rest is idle while other searchers' queues are 350 ms long. An answer still executes 700 segments.
**The cold start became worse.** Five searchers receive 125 MB/s each, and nearly every admitted search times out in a leaf. We guessed that a forced second replica of each slot was the cause, but removing it changed nothing.
The gates no longer count loaded bytes, which is the next suspect. The hosts of those five also took 22 and 28% of their CPU.

### What the changes cost

**`local` became slower.** At time scale 0.25, in three alternating runs, its p99 was 753, 486 and 986 ms, against 1,026, 122 and 131 in 0.5.0. Fills on the plateau tripled, and new searchers did 55% of the work instead of 74%.
The windows reach 100 ms only after 80 s, where 0.5.0 needed 30 to 50. So scale-out is still in progress on the plateau. The likely cause is that moves wait up to 20 s and are paced, while three searchers are the only sources; it was not bisected.
[That is repaired](replica-moves.md#a-small-tier). It was measured only after the last change. The smaller surge in namespaces had shown a gain, from 136 to 72 ms, but it has no disk caches and a seventh of the rows per searcher.

`surge --profile local --sparse` at a fifth of its size, on 8 cores, three alternating runs:

| | 5e830a66 | f0c8363c |
|---|--:|--:|
| p99, ms | 13.8; 19.4; 11.5 | 17.3; 21.0; 15.7 |
| Id look-ups: p99, ms | 26; 30; 24 | 35; 62; 44 |
| Searchers' CPU per search, ms | 1.68; 1.67; 1.47 | 1.74; 1.72; 1.74 |
| Fills on the plateau, bytes per line | 673; 603; 646 | 1,015; 1,028; 1,042 |
| An idle searcher, MB | 29.1; 29.4; 29.7 | 30.4; 30.4; 31.6 |

The added slow searches wait in their fetch, probably because rows are warmed later. Over the whole run fills rose by 15%. `compare` lost nothing on 1.5 M lines, in three alternating runs.

The sections below are of 0.5.0.

## `curlew`

**Question, written before the run.** The main job has never run at its full size with a full hour. Which costs of `tenth` grow with the tier, does the tier carry the load at all, and what does a root's wait for its leaves consist of?
One machine holds neither 7.2 billion lines nor 1,500 busy searchers.

**Answer.** The full size collapsed twice in its preload, so **no search has run at full size**. At 30% of it, 19% of the searches and 30% of the bulks failed, while the searchers' machines were 37% idle.
A search's slowest leaf computes for 1 ms. The rest is waiting: for bytes, for indexers that are busy sending bytes, and in the roots' gates behind both.
These machines were worse than those of the run [below](#tenth), and one store's link was congested, so read the shares and the ranking rather than the latencies.

### The full size

0.5.0 with the leaves' phase reports, on 72 stores, 60 indexers and 35 or 36 generators. The preload offers what the cluster takes, about 3.5 times the profile's rate.

| Attempt | What happened | Cause |
|---|---|---|
| 1 | After 50 s at 9 M lines/s, commits stopped on every indexer, and had not resumed 70 s later. | All 480 heads, with a median of 73 KB, are under `meta/` and so in one store. Its 2 cores saturated, and repeated uploads kept it so: 4,296 were in progress. Most of its reads were probably the checks of 71 other stores, which one bucket does not need. |
| 2, with 8 cores for that store | After 16 minutes at 7 M lines/s, with 6.6 of 7.4 billion lines stored, ingest fell below 0.4 M/s. It recovered without load, and collapsed again under it. | Hosts took 40 to 72% of the CPU of 10 of the 132 stores and indexers. The leader removed silent indexers 31 times in 3 minutes. In 5 minutes there were 1,372 takeovers, which loaded 13.5 billion id hashes. |

The preload makes that cascade worse: the 15-minute id window holds the whole hour, and each listing of a log goes to 72 stores. Whether it sustains itself at the real rate on one bucket is not known.

### Two smaller sizes

One run each, side by side on 245 machines, with `tests/scale/run_surge_machine.py` and `summarize_surge.py`. They differed from the profiles in these ways:

- **30% of `curlew`:** 40,000 indexes, 18 indexers, 600,000 lines/s, 2.22 billion preloaded lines, 60 to 452 searchers, 1,200 to 9,000 searches/s, and 24 stores, each with the full prefix limits. New searchers started over 3 s. `tenth` had 152 searchers.
- Two searchers shared a 3-core machine and its link, and four added ones a 5-core machine. An indexer had 2 of 4 cores, which its tunnel could use too. **From 297 s on it had all 4,** to tell the tiers apart.
- Bulks were compressed. The preload overran by 6 minutes, and moved 10 and 37 shards or more, whose new owners had not cached their hour.
- Hosts took 6% of the median machine's CPU, 18% of one in ten, and up to 55%. The links' round trip had a p50 of 2.8 ms and a p99.9 of 45 before the searches. On the plateau its p99 was 152 and 609 ms.
  At 30%, one store's link was congested from the ramp on: on the plateau, 74% of its probes took over 200 ms.
- The generators sent 1% of the searches 32 and 52 ms late, and one audit at 30% was ended early. **By the benchmark's rules, neither run's figures count.**

| | Target at `curlew` | `tenth` | 30% | Limit, and how it was counted |
|---|--:|--:|--:|---|
| Surge: p50 | 20 ms | 79 ms | **364 ms** | 14 ms: four round trips, and `local`'s 3 ms |
| Surge: p99 | 250 ms | 5,091 ms | **failed** | 60 ms: with ten calls, one search in 100 meets the idle links' p99.9 |
| Lowest p50 and p99 of the plateau's 10 s windows | | 29; 565 ms | 57 ms; failed | |
| Failed searches | 0 | 9,607 of 901,459 | **504,374 of 2,704,069** | At 30%, 197,000 timed out, and the gates of indexes with several shards refused 171,000 |
| Failed wide searches in the surge | 0 | 70% | **all** | |
| Failed bulks | 0 | 10,944 (6%) | **247,057 (30%)** | |
| Searchers' CPU per search on the plateau | | 19.6 ms | 24.0 ms | 5.4 ms, as at `local` |
| Fills on the plateau | | 1,363 MB/s | 3,845 MB/s | 34 and 101 MB/s: each new line once fresh and once merged |
| Fills in the whole run | | 649 GB | 2,094 GB | 180 and 540 GB: the hour moves in, out and back |
| Cores per indexer: before any search; empty caches; plateau | 0.25 more | 0.86; 1.65; 1.40 | 1.02; 1.66; 1.45 | |
| Peak resident memory: indexer; searcher | 2,048; 3,963 MB | 2,570; 4,419 | 3,281; 5,038 | |
| Wrong answers and lost lines | 0 | 0 | 0 | 51,574 and 109,356 answers were checked, and the counts of 4,000 and 36,650 services |

### Phases

A searcher has finished a phase once it coordinates no further search of up to 50 indexes that takes over 1 s. At 30%, **fewer than half finished any phase** before the end of the examined period, so there is no half, 90% or last.
At `tenth` only the change of hot services ended, after 45, 80 and 85 s. The table is of 30%. Sending is part of the kernel's share, and no searcher's disk was over 1% busy.

| Phase | Half, 90% and last; limit (s) | Searchers' machines: user, kernel, idle, stolen (%) | Fills, MB/s | Longest phase of the slow searches of up to 50 indexes |
|---|---|---|--:|---|
| Empty caches, 60 searchers | over 180; 46, for two caches at 125 MB/s | 26, 45, 19, 9 | 2,202 | owners' bytes 35%, views 29%, an unanswered leaf 9% |
| Scale-out, 392 searchers, first minute | over 205; 20, for 181 GB over 72 links | 16, 30, 41, 13 | 7,140 | gates 25%, views 24%, owners' bytes 12%, an unanswered leaf 10% |
| Plateau | | 31, 25, 37, 7 | 3,845 | gates 31%, views 16%, loads without a source 16%, an unanswered leaf 11% |
| The hot services change | over 85; about 2 | 35, 28, 30, 7 | 6,497 | gates 22%, views 15%, an unanswered leaf 12%, a core 12% |
| Scale-in, 60 searchers | over 60; 46 | 33, 32, 29, 7 | 2,072 | gates 23%, views 22%, an unanswered leaf 14% |

"Gates" is a wait for leaves of over twice the slowest call, which may also be several rounds of calls. A load without a source waited for memory to pin its chunks, or was cancelled.

| Mean ms per search; phases overlap | `tenth`, 210 to 265 s | `tenth`, 300 to 355 s, 4-core indexers | 30%, 210 to 265 s |
|---|--:|--:|--:|
| Root: views | 425 | 12 | 150 |
| Root: bytes; of those from peers, owners, the store | 36; 25, 8, 2 | 15; 11, 2, 0.4 | 293; 30, 17, 6 |
| Root: a core; computing; fetching | 26; 3.1; 19 | 10; 3.7; 7 | 19; 3.2; 43 |
| Root: leaves | 78 | 48 | 1,178 |
| **Its slowest leaf** | **60** | **39** | **567** |
| Failed or cancelled | 25 | 5.8 | 404 |
| Bytes; of those from peers, owners, the store | 12; 5.8, 2.7, 1.9 | 9.9; 7.2, 1.5, 1.3 | 133; 25, 2.7, 1.5 |
| In transit, with both event loops | 9.0 | 13.5 | 10 |
| Before the hedge that was answered | 4.6 | 4.1 | 8.5 |
| A view; a core; the background pool | 6.3; 3.7; 0.06 | 0.2; 5.1; 0.09 | 7.3; 4.3; 0.09 |
| Computing | 0.8 | 1.1 | 0.8 |

| CPU profile of the plateau at 30%, % of busy samples | Segment and query code | Copying, TLS, compression, checksums | Other code | Dunlin's system calls and page faults | The tunnel and the rest |
|---|--:|--:|--:|--:|--:|
| 21 searchers' machines | 20 | 9 | 24 | 16 | 31 |
| 3 indexers' machines | 6 | 19 | 22 | 21 | 32 |

No function has over 4%, which is `memmove`'s share.

### Why the last were last, worst first

1. **Fills are 38 to 40 times what new lines need, and never settle.** On the plateau at 30%, searches miss 1,140 MB/s, moved replicas load 863, warming 840, children 501, standbys 301 and new replicas 294. A search brings 266 KB of fills between searchers, and 85 KB of its own calls.
   The tier holds 829 GB of chunks and 342 GB of derived indexes for an hour of 181 GB, and still reads recent data from the store 4,000 times a second. This traffic also fills the links and the event loops, so it feeds every cause below.
2. **Searches saturate the indexers, and then wait for them.** An indexer goes from 1.0 to 1.7 of its 2 cores, and from 31 to 93 MB/s, as soon as cold searchers arrive. A tenth of the first minute's bulks failed at both sizes.
   Views were the longest phase of 56% of the slow searches on `tenth`'s plateau. With 4 cores its indexers used 1.6, and the wait fell from 425 to 12 ms, but it had already fallen to 77 when the hot services changed.
3. **A hot index is throttled beside an idle tier.** Two indexes had 53% of the slow searches at 30%, and four 73%. Half of a root's wait for leaves is outside its slowest call, and the rest is mostly leaves that never answer or wait for bytes.
   The gates count loaded bytes as cost, so cause 1 probably closes them. 1,300 searches a second were refused while the median searcher used 45% of its core.
4. **A wide search needs the views of all shards, and does not get them.** At 30% all failed, after 8 to 10 s in that phase, and the indexers sent 47 MB/s of views of index sets. Once `tenth` answered them, each made **794 calls to 152 searchers** and took 2.2 s.
   Its slowest call spent 1,049 of 1,676 ms in transit, which includes the root's own delay in polling that many calls. The earlier guess, that they wait for the leaves' background pools, was wrong: that is 0.1 ms per search.
5. **Control traffic grows faster than the tier.** From `tenth` to 30%, per search, probes rise from 0.4 to 2.0, warming calls from 1.6 to 3.1, view calls from 1.1 to 1.5, and leaf and shard calls from 3.2 to 4.6. Some of that is the overload's doing. The coordinator used 0.16 cores.
6. **One slow part stops a share of everything.** Shards use all eight data prefixes, so each of 24 stores serves a third of them. At 30%, commits and merges failed on the store, and bulks kept failing with 4-core indexers. At `tenth` none did.
7. **Slow searchers are a small part.** The tenth of the machines whose hosts took the most CPU coordinated 10% of the slow searches.

Not measured: any search at full size; what a fetch's time consists of; the hop from the receiving searcher to the root; and the phases of a leaf that never answered.

## `tenth`

**Question, written before the run.** On one machine the plateau of `local` has a p99 of 22 to 43 ms. On separate machines `tenth` has 200 to 330 ms in quiet windows, with a third of its cores busy, and nobody knows why.
Is that the machines and their links, or Dunlin? One machine has neither links nor `tenth`'s memory, so only a run of `tenth` with a probe of the links beside it can tell.

**Answer: Dunlin.** On the plateau the links' round trip has a p50 of 2.2 ms, a p99 of 17 and a p99.9 of 42. Searchers mostly wait for each other, and for bytes that they copy far more often than the job needs.

One run of 1b746247 on 171 machines: 8 stores, 6 indexers, 6 generators and 20 to 150 one-core searchers, each on a machine of its own with a second core for its tunnel.
The machines are virtual and unequal, and a link carries 125 to 200 MB/s. It is a tenth of the full size. The last hour had 63 GB.

### Against the limit

| | `local`, one run | `tenth`, one run | Limit at `tenth` | How the limit was counted |
|---|--:|--:|--:|---|
| Surge: p50 | 3.0 ms | 16.5 ms | 12 ms | Four round trips (client, root, leaves, fetch), and `local`'s 3 ms |
| Surge: p99 | 84 ms | **1,264 ms** | 55 ms | The same. With ten calls, one search in 100 meets the links' p99.9. |
| Quiet plateau: p99 | 22 to 43 ms | **189 to 419 ms** | 55 ms | |
| Failed searches | 0 | **3,523 of 901,459** | 0 | 2,456 came before the surge, from empty caches |
| Wide searches: p50 | 53 and 95 ms | **682 and 776 ms** | | |
| Searchers' CPU per search on the plateau | 5.4 ms | **18.6 ms** | | |
| Fills on the steady plateau | | **680 MB/s** | 35 MB/s | New lines are 17 MB/s, each read fresh and once merged |
| Fills in the whole run | | **541 GB** | 190 GB | The hour moves once at the start, once out and once back |
| Acknowledgement: p99 in the surge; in the first minute | 350; 354 ms | **717; up to 3,594 ms** | 350 ms | As at `local` |
| Wrong answers and lost lines | 0 | 0 | | 29,756 and 54,964 answers were checked, and every service's count |

### Phases

A searcher has finished a phase once it coordinates no further search of up to 50 indexes that takes over 1 s. The last of each row is near the end of the period that was examined, so it belongs to the background tail.
The shares are those of the searcher's own core, in the phase's first minute or its 35 s. Searchers have no disk cache at this size, and no other machine's disk was over 17% busy in the first minute.

| Phase | Half, 90%, last (s) | Limit (s) | User, kernel, idle, stolen (%) | Slow searches mostly waited for |
|---|---|--:|---|---|
| Empty caches, 20 searchers | 80, 123, 144 | 22: a cache at link speed | 37, 40, 20, 2 | bytes 43%, leaves 29%, views 17% |
| Scale-out, 130 searchers | 16, 76, 121 | 13: 55 GB over 34 links | 18, 21, 57, 3 | leaves 41%, bytes 24%, views 17% |
| Steady plateau | | | 29, 14, 53, 4 | leaves 68%, views 11%, bytes 9% |
| The hot services change | 17, 18, 59 | About 2: 2.4 GB of two indexes, from their homes | 34, 18, 44, 4 | leaves 40%, a core 22%, views 19% |
| Scale-in | Not finished: the last window's p99 was 2.5 s | 22 | 47, 23, 26, 4 | leaves 51%, bytes 25% |

### Why the last were last

1. **Wide searches.** They are 0.5% of the searches, and nearly all take over 100 ms, so they alone use half of what a p99 allows. They are 41% of the quiet periods' completed searches over 150 ms, and wait 710 of 857 ms for leaves.
   Heavy executions, at 1,809 a second, are about 130 for each wide search. So it seems that each calls nearly every searcher and waits for the slowest one's background pool. At full size that would be 150 a second, each to 1,500 searchers.
2. **Bytes never stop moving.** On the steady plateau, moved replicas load 175 to 310 MB/s, and warming 170 to 210 MB/s. The tier holds 242 GB of chunks and 112 GB of derived indexes for that hour of 63 GB.
   Even so, 53 reads a second of recent data go to the store, beside 3,000 searches. A cold searcher's core was 78% busy while it received 59 MB/s.
3. **A newly hot index queues on a few searchers while the tier is 44% idle.** Two indexes had 61% of the slow searches. 702 searches failed within 20 s, while 1.8 GB/s of copies were made.
4. **Fills starve the log.** In the first minute each indexer sent about 143 MB/s, and the stores' links were under half used. The acknowledgement p50 rose to 1.5 s, and a healthy indexer was quarantined for its slow uploads.
   The benchmark's two isolation rows compare the surge with that minute, so they report -83% and -29% as "met".
5. **Calls are many and large.** A search makes 5.5 leaf calls and 5 others. Leaf and shard calls carry 105 KB per search. The three largest indexes had 23% of the quiet periods' slow searches, nearly all waiting for leaves.
6. **Slow machines are a small part.** The 15 searchers whose hosts took the most CPU, a tenth of the tier, coordinated 14% of the slow narrow searches.

Not measured: what a leaf's time consists of, since only roots logged phases then; a CPU profile; and `hot-index`, for which `cost-gates.md` has a table.
