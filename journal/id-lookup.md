# Looking up client ids

## Problem

A third of the services send their own `_id`, and nearly all those ids are new. A write must know that before it is logged. The log takes up to 300 ms
of a 400 ms target, so there is no time for a store read.

## Options

The figures are arithmetic, for an index with 10 million ids in 50 segments and bulks of 1,000.

| Option | Memory per id | Result |
|---|---|---|
| A Bloom filter per segment, 16 bits per id | 2 B | 0.05% false positives in each of 50 segments: 25 reads per bulk |
| One table per index of 40-bit hashes and a location | 8 B | A false positive in 1% of bulks, and locations to update on every merge |
| Sorted 64-bit hashes per segment | 8 B | A false positive in one of 2 billion bulks, but 50 binary searches per id |
| **The same, behind one Bloom filter per index** | 11 B | One cache miss per id; 2% or fewer go on to the binary searches |

The filter needs no update on a merge, since it only has to be a superset. Its word follows the hash's high bits, so rebuilding it from sorted hashes
writes memory in order. On the `local` surge, look-ups took 0.9% of the indexers' CPU samples and resolving batches 1.4%.

## No lock during reads

A look-up that does need a segment must not stop the shard's other writes. A batch is resolved under the shard's lock without I/O, and changes nothing
until it is complete. If it lacks a segment, it reads it without the lock and starts again. What a segment holds never changes, so earlier reads stay valid.

The first version kept only the segment's entry during that read. A merge could replace a fresh segment meanwhile, and the write failed with
`SegmentUnavailable`, in 2 of 400 simulation seeds with no fault. Reads now pin the bytes.

## Deletes in the log

A record names the row that it replaces by timestamp and sequence number, with the segment and row number as a hint. The location alone would not do:
after a crash, uncommitted segments are rebuilt under other names. Replay needs no look-up, and the next refresh searches for the row only if the hint is stale.

## After a change of owner

Hashes take two dependent reads per segment, and a bulk that spans many services waits for all of them. At first a successor only prefetched up to 4 million
per shard into the byte cache, and a batch that found a segment's hashes missing loaded them itself. After a kill at 200,000 lines/s, 311 bulks failed with
look-ups that timed out. Reading the code gave the cause: hundreds of batches had waited for the takeover, each read and sorted the same tens of megabytes,
and a timeout discarded its work. We did not reproduce the failures themselves on one machine.

Now each index has one task that loads for all waiting batches and outlives them, and the takeover hands it sorted hashes that it loaded during the replay. In a
test, 200 batches cause under 50 reads of 10 segments. A get loads nothing in a large index: it reads one chunk of each segment's own filter.

At `tenth`, a successor that got an index of 9 million ids then stalled for seconds, and the slowest write took 8.0 s. Its memory grew by 400 MB, and page faults were the largest item of its profile after
context switches. It had requested 64 MB at once, copied every chunk into both caches, and rebuilt the filter under the shard's lock at each doubling. `tests/operations/measure_id_takeover.py`, three takeovers each on a busy machine:

| Changes, added to the rows above | Peak memory, MB | CPU seconds |
|---|---|---|
| None | 265, 279, 266 | 0.93, 0.89, 0.80 |
| At most 20 MiB in flight, appended to one allocation and not cached | 158, 169, 180 | 0.68, 0.66, 1.40 |
| One filter build, on the pool | 155, 161, 158 | 0.68, 0.81, 0.54 |

The first write took about 3.3 s in all rows, since that machine's network and page faults are cheap. The last row's purpose is the lock, which the real successor held for about 0.2 s by its profile.

With both, `tenth` still had a slowest write of 6.8 s. Its tail was flat, at about a tenth of the bulks, so we take it for those of one index: the successor that got 11 million ids. Segments were loaded smallest first,
so the large ones began only after a thousand small ones, and each held its read permits until it was sorted. They now start first, without those permits. With 5,000 small indexes added to the script, the
first write went from 4.23, 4.86 and 4.38 s to 3.30, 4.25 and 3.22 s.

A takeover still grows with an index's ids, at 8 bytes each over the network. Only a standby that keeps the hashes would remove that, for twice the memory. It was not built.

## Past the memory

512 MiB hold 48 million ids per indexer. At 11,000 ids a second that is 73 minutes. Thirty days are 28 billion ids.

| Option (arithmetic) | Result |
|---|---|
| 32-bit hashes in buckets | 1.6 times as many ids, then the same problem |
| Filters in memory, hashes on disk | 5 times as many, then the same problem, and a takeover must still load them |
| A sorted run per index on disk | 224 GB to load at a takeover, and a disk read per id and run |
| Skip segments by their lowest and highest id | Unlimited for ascending ids, useless for fingerprints and random UUIDs |
| Check only a recent window, as rollover does in Elasticsearch | Unlimited and fast, but an overwrite of an older id silently leaves two documents |
| **Scan the rest once for all waiting batches, and refuse past a stated count** | Exact, with bounded memory |

We chose exactness, and keep it for everything but `create` (next section). Before, each batch scanned alone, so the work grew with the request rate; in a test, 200 concurrent batches now scan at most 4 times the
index's ids. Over the budget, the largest segments of the largest indexes are evicted, so small indexes stay fast.

The refusal depends only on the index's count on the shard. A first design refused when the hashes that did not fit were too many, but that depends on what other
indexes hold at that moment, and a shipper drops an item that gets a 400. Scan speed at the 32 million limit was not measured.

## The window

The first window covered `index` and `create`, and applied past 4 million ids or whenever the index's hashes did not fit in 60% of the node's memory. That repeated the
mistake above: after 31 million ids went to another index, an overwrite in a stream of 3 documents answered `created` and left two rows. Plain indexes had no window,
so `dunlin ingest` and Fluent Bit, which both send `create`, were refused after 22 hours at 1,000 lines/s.

Now only `create` uses a window, and only the index's own id count decides. For plain indexes (arithmetic, none of the others was built):

| Option | Result |
|---|---|
| Document a data stream for Fluent Bit | Users who keep their settings are still refused |
| A built-in template for `fluent-bit` | Misses `logstash-*`, `--index` and existing indexes |
| A window from 4 million ids, as in streams | Gives up exactness where it is cheap |
| A window from 80 million, where refusals began | Changes no earlier result, but every bulk scans for the 9 hours from 48 million on |
| **A window from 40 million** | The default memory loads 44 million, so an index alone on its indexer never scans |

A line without `@timestamp` is found only within the window, and `--retry-seconds` has no limit. So a window is at least 300 s, and after 200 s `dunlin ingest` retries with
external version 1, which is exact. Doing so for every retry would read every segment's filter after each 429.

Measured in simulated time with the limits at 1/50,000: 52,000 ids, which stand for 2.6 billion, in 520 bulks with 5 restarts. None was refused or stored twice, no hash was scanned,
and the hashes were within the budget after every bulk. The random fault test also runs with a 2 s window and memory for 180 ids.

What still grows with the history: each bulk iterates over the index's segment list in memory, and a bulk whose timestamps overlap old segments needs their hashes.

At the default limits, `dunlin ingest` stored 90 million short lines without timestamps in a plain index in 392 s, with no refusal (one run, one indexer, a development build,
a busy machine). All of them arrived within one window, so past 48 million the bulks scanned, and the rate fell from about 300,000 lines/s to 133,000 in the slowest sample.
The default memory holds a window of up to about 48,000 ids/s (arithmetic).

## A batch that never caught up

One simulation seed with `max_id_hash_bytes` of 0 had a bulk time out 21 s after the last fault. Breakpoints showed that its batch was admitted at once, and then
repeated its look-up after 3.0, 6.2 and 7.2 s. A batch resolves only when the scans of all its indexes cover their current segments at one moment. Each repeat
scanned every segment of an index again, on the background pool, and meanwhile an index got a new segment.

A repeat now scans only the segments that the request has not seen, and small segments are scanned on the foreground pool. The failing schedule belongs to an earlier
binary, so it could not be replayed with the change.
A second seed showed the same pattern. `batch_for_many_scanned_indexes_resolves_while_their_segments_change` covers the case.
