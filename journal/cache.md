# The byte cache

## Problem

Searchers cache small chunks; indexers cache whole segments and serve ranges of them. Both need hard bounds, must replay under
simulation, must cost almost nothing in 1,500 idle processes, and must survive any fault of the cache disk.

## Options

`foyer` has both tiers, but starts with 16 MiB write buffers and does its own I/O, which a simulation cannot replace. We use
`quick_cache` for memory, with a fixed hasher and a shard count that depends on capacity instead of the machine, and our own disk tier.
Our own memory tier has since replaced it for chunks (`cache-eviction.md`). A test runs 5,000 random operations and faults twice per seed and compares the statistics.

Its built-in merging of misses is not used. When a load fails, the next waiter loads again, so 100 waiters on a missing object would
take 100 store round trips in series. Ours passes the error to all of them, and hands over the load only on cancellation.

| Disk layout | Verdict |
|---|---|
| A file per chunk | An inode and several system calls for a few KB. |
| One circular log | Fastest writes, but removing a segment frees nothing, and merges remove segments all the time. |
| A file per segment | One hot chunk keeps a whole cold segment. |
| Files of up to 1 MiB, or one large entry, each for one segment; least recently used first | Chosen, and the only one built. |

The index and the checksums (CRC-32 per 16 KiB) live in memory, so the tier starts empty and has no format, sync or recovery. Lost and
misplaced writes fail the checksum too. The price is a cold cache after every restart. One task writes and deletes, deletions first,
which makes the bound hard. A queued entry is readable, so an indexer never has a gap between building a segment and serving it.

A chunk that is a slice of a larger response is copied, since that would otherwise stay allocated without
being counted. Removal from memory is batched each second, because it scans the whole table.

## Measurements

`cargo run --release -p dunlin-cache --example measure_cache`, three runs on a 32-core machine with a load average of 20:

| Figure | Result |
|---|---|
| Anonymous memory of an idle cache (4 GiB and 100 GiB bounds) | 8 KB |
| Memory hit, 8,000 entries, one thread | 44, 57 and 61 ns |
| Disk hit, 32 KiB unaligned, from the page cache | 96 to 98 us |
| Writing a 262 MB segment, to the page cache | 129, 200 and 655 ms |

A disk hit costs some ten times what copying and checksumming 48 KiB should. The hand-off to a blocking thread is the suspect, not yet
confirmed. If disk hits show up in search profiles, try a non-blocking read (`RWF_NOWAIT`) on the calling thread first.
