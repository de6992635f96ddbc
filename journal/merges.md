# The merge policy

## Problem

A search pays a fixed cost per segment, and each new segment is fetched again by the searchers. Each merge of small segments costs about as much
per line as building them. Index rates span four orders of magnitude, so fixed time windows or size levels fit only some of them.

## Policy

There are no levels. A run of time-adjacent segments merges when it has at least `g` segments and its total is at least `0.75 g` times its
largest. That bounds the rewrites of a row by a logarithm, whatever the sizes. Taking the longest such run does a cascade as one merge.

One simulated hour of one index, with refresh sizes varying by 20% and merges completing at once (`cargo test -p dunlin-indexer --lib
merge_policy -- --nocapture`, with `g` edited). Each cell is merges per line / mean segments in the second half hour.

| Lines/s, refresh interval | g = 2 | g = 3 | **g = 4** | g = 8 |
|---|---|---|---|---|
| 8,800, 1 s | 5.5 / 25 | 4.2 / 27 | 3.6 / 26 | 2.6 / 25 |
| 880, 1 s | 8.3 / 5 | 5.8 / 7 | 5.3 / 8 | 3.6 / 11 |
| 88, 1 s | 9.4 / 4 | 6.2 / 6 | 5.7 / 8 | 3.2 / 12 |
| 88, 10 s | 6.1 / 3 | 4.3 / 5 | 3.3 / 6 | 2.7 / 10 |
| 9, 10 s | 6.7 / 3 | 4.3 / 5 | 3.7 / 6 | 2.6 / 9 |

The aim was a handful of segments at 3 to 4 merges per line. With 3,600 refreshes an hour no policy reaches both, so `g` follows demand: 4 for an
index searched in the last 5 minutes, 8 for any other, 2 after a quiet minute, and 1 once the day is over. The busiest index's count is set by the
128 MiB limit, not by `g`. Its upper merges copy whole row groups and cost little.

With real segments (525 Zipf-skewed indexes, 33,000 lines/s for 120 simulated seconds, every index searched every 10 s), lines were merged 2.06 times.
Views held 14 segments at rank 1, 10 at rank 3, 6.5 at rank 10 and 4 from rank 30 on. 258 bytes were uploaded per line, about three times what
remains stored, because each commit uploads whatever is live then.

## Late rows

One late row widens a segment's time range, and stops a merge from copying the row groups that it falls into. Rows are classed by how far they lag their
arrival, and merge only within a class. Quantiles of each refresh were the first idea; they need tuning for backfills, whereas a shipper that lags
steadily simply fills another class. Each class is another series of segments, so an index under 100,000 rows is not split.

Rows dated in the future are always apart: one would keep its segment in every last-hour view and delay its expiry. Windows were first whole days,
which left segments with arbitrary future dates unmergeable. Far windows now double in length.

## Memory

Merges first read whole inputs, bounded by the 128 MiB segment limit and by permits for 128 MiB of large and 32 MiB of small inputs per node. Those
over 32 MiB now stream (`journal/streaming-merges.md`). Other outputs wait for the next commit in memory, so merges pause at 192 MiB of those,
which also bounds them in a store outage.

## Many small indexes

With 40,000 Zipf-skewed indexes, a line first measured 16 to 19 µs of CPU against 4.5 to 5.8 µs with one index. The guess was a quadratic step in the
manifest. The profile showed 45% in glibc's allocator, which the measuring program used and the product does not. With mimalloc it is 8.8 to 9.6 µs
against 4.0 to 4.8. The rest is the fixed cost of 278,000 segments of 14 lines on average. Keeping tiny buffers in the manifest across commits, instead of
building them, would remove much of it. `journal/many-indexes.md` continues from there.

## Recent segments of a searched index

Searchers load each merged segment again while searches wait (`journal/overload.md`), so in a searched index a
segment with rows of the last hour now stops at 32 MiB. At 8,800 lines/s this lowers the merges per line from 3.6
to 2.5, and raises the mean segment count of the last hour from 26 to 77 (at most 104). The tables above are from
before that limit. The policy test's bounds for that rate changed with it, from 4.5 merges and 45 segments to 3.0
and 115.

The limit is now 12 MiB, for every index (`hot-indexes.md`). At 8,800 lines/s that gives 1.9 merges per line and 210 segments
(at most 282), and at 880 lines/s 3.6 and 25 (36). The test's bounds followed. A search no longer pays a request per segment, and
an index that nobody searched was the worst case: its 128 MiB segments took up to 6 s to load when an incident began.

## One merge per recent line

On separate machines at `tenth`, a line was merged 3.1 times and searchers loaded every version: 985 fill bytes for a line stored in 65. Commits uploaded 284.

The runs below are `dunlin-sim load --indexers 2 --searchers 3 --surge-factor 3 --search-rate 40 --line-rate 15000 --bulk-rate 40 --time-scale 0.3 --memory-cache-mb 256`,
one seed each, on the plateau. They have about one copy of each index, so they count versions and not replicas.

| Policy for rows of the last hour | Merges per line | Fill bytes per line | Commit bytes per line | Segments executed per search |
|---|--:|--:|--:|--:|
| Before: `g` = 4, with a floor of 128 rows | 2.98 | 324 | 205 | 11 |
| `g` = 8, no floor, final at 40,000 rows | 1.43 | 226 | 168 | 51 |
| The same, `g` = 16 | 0.80 | 210 | 135 | **95** |
| The same, `g` = 32 | 0.29 | 165 | 111 | **133** |
| 8 refresh outputs of any sizes, then `g` = 8, final at 32,768 rows | 1.86 | 248 | 168 | 26 |
| **The same with 16** | 1.15 | 214 | 153 | 29 |

**Raising `g` and removing the floor was wrong**, although the policy's unit test liked it (13 to 31 segments for small indexes). That test varies refresh sizes by 20%.
Real ones vary a hundredfold, since one bulk can hold a minute's lines, and then no run ever reaches 12 times its largest input. Refresh outputs now merge
by count, which makes their results similar enough for the growth rule. A test with bursts covers it. Whether a segment came from a refresh is known only in memory;
a new owner treats all as merged, so a takeover starts no wave of merges.

From 2,050 lines/s on a shard a line is merged once. An hour at 880 lines/s has 2.0 merges and 32 segments (3.6 and 25 before), and at 88 lines/s refreshed every second,
2.8 and 16 (5.7 and 8). A single merge there would leave 370 segments waiting for it. Late and older rows, and quiet runs, keep the earlier rules, so an idle index ends as before.

The cost is 2.7 times the segments per search. For an index with few lines and hundreds of searches a second, eager merges would be cheaper in total. The policy
ignores that, because an owner that grants read leases no longer sees the search rate.

One full `tenth` run on separate machines (9daa068, which also has assigned replicas and read leases) **missed both aims**. Merges per line fell from 3.1 to 1.77, commit bytes from 284
to 244 (aim: 170), and fills from owners from 579 to 357. Fills between searchers rose from 396 to 515, so the total was 885 (target: 350). Why lines were merged more often
than in the simulation has not been examined. Two candidates are preloaded lines that become an hour old, and indexes whose shards each take under 2,050 lines/s.

## Merges that searches caused

At `tenth` an indexer merged one row per ingested line before the first search, and 3.5 from then on. A trace of one indexer (1,050 written indexes, 20,000 lines/s, one wide search a second) and the policy's simulation showed three causes.

| Change | Before | After | Measured by |
|---|--:|--:|---|
| No eager rule for the small segments of a [searched set](wide-searches.md): merges a second | 161 | 23 | The trace, one run each |
| Its rewrites of a line in indexes of 1 to 10 lines/s | 5.9 | 2.3 | The same |
| Bytes of all segment versions per line, of which 145 and 133 are builds | 374 | 236 | The same. Partitions landed between the two runs, and lowered the builds from 530 to 331 a second. |
| Segments of the final size count as arrivals: merges per line at 8,800; 2,400; 240 lines/s | 2.83; 3.09; 3.53 | 2.32; 2.40; 2.98 | Four simulated hours |
| And `g` = 4 only for segments under 32,768 rows | | 1.75; 2.41; 2.59 | The same |

A busy index looked quiet after each of its merges, because only its old segments were left in the group. Those then merged at `g` = 2. The unit test covered one hour, in which no segment becomes old.
The first search also changed `g` for large segments, so an incident began with a wave of rewrites of what cold searchers were loading. In the fourth hour the three indexes have 336, 140 and 22 segments, against 332, 107 and 20.

Lines are still rewritten 2.3 to 2.8 times at 880 lines/s and below. Those bytes are few, and fewer merges would leave hundreds of segments.
