# Views and refreshes

## Problem

Every search asks each shard's owner for its segments, so a check has to cost microseconds. It has to cover all the
requested indexes at one sequence number. And most of 40,000 indexes are not being searched, so building a segment for
each every second would cost more than indexing their lines.

## Options

| Option | Why not |
|---|---|
| Refresh every index with new rows each second | Ten times the segments of a 10 s commit. In the merge simulation, 88 lines/s cost 5.7 merges per line with 1 s refreshes and 3.3 with 10 s. |
| One sequence number per index | A search of two indexes on one shard would read two states, and a session token would need an entry per index. |
| Refresh on demand only | Each search of a busy index would wait for a build of up to a second's lines. |
| **One visible sequence number per shard, with lazy indexes** | Chosen. |

A tick picks the durable sequence number, builds the searched indexes up to it, and publishes their segments and the number
together. Any other index lags, and a view refreshes it up to exactly the visible number first.

## Details that mattered

- **A tick first brings an index up to the old number.** Otherwise one segment would straddle the visible number, and a view of
  that index would wait for the builds of all the others.
- **"Being searched" is a cost rule.** An index is built ahead if it had two searches in 3 s, or one in 60 s and at least 256 KiB
  are buffered. A dashboard that polls a small index every 10 s then causes one segment per search, not ten. A request builds up to
  64 KiB itself, since the pool may be busy with a 16 MiB job.
- **Views have their own lock.** Resolving a batch holds the shard's lock for as long as its ids take. The segment lists are
  duplicated behind a second lock that nothing slow holds. An unchanged check costs 0.9 µs of CPU, a local RPC included.
- **A view that must be committed cannot wait for "no fresh segment"**, because ticks keep making them. It takes a view, pins its fresh
  segments, and the next commit uploads them even if a merge has replaced them since.
- **A stuck tick must not serve old views silently.** Each advance records when it sampled the log. Past 4 s ([two intervals at first](owner-capacity.md)), a check
  forces an advance and waits.

## Serving segment bytes

The first version wrote every new segment to the disk cache, which keeps a file per segment. On the `local` surge (two indexers,
66,000 lines/s, on a loaded shared machine) the cache and its blocking threads took 17% of the indexers' CPU samples, and on separate
machines the cache's queue dropped 10,000 to 35,000 inserts per indexer. Most segments are tiny and are merged away within a
minute, so those up to 1 MiB now stay in memory for two minutes.

After that change, the same functions took 5% of the samples and no insert was dropped. That is one run each, with different
preloads (1.5 and 10 million lines), so the share is the only comparable figure.

The first version also limited only the bytes in flight to searchers. On separate machines, 20 cold searchers pulled about 100 MB/s
from each indexer, acknowledgements took seconds, and late heartbeats caused failovers. Chunks are now paced, and the rate follows
the event loop's lag. The constants (15 MB/s per core, 25 ms of lag) are estimates from that one run. [A budget](owner-capacity.md) has replaced that pacing.
