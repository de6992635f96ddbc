# An indexer's CPU per line in the surge

## Problem

At `tenth` a line cost 22 µs of indexer CPU, against 4.3 µs with one index, large bulks and a busy core. We suspected that lines were compressed twice. They were not, although a batch for a local shard was needlessly decompressed.

## Profile

Two indexers with 48 shards, 33,000 lines/s each, on a busy machine: 17 µs per line. A floor is the step's cost in a warm loop, or an estimate where marked.

| Step | µs per line | Floor |
|---|--:|--:|
| Builds, of 114 rows on average | 2.9 | 0.85 |
| zstd, both ways | 2.8 | 1.5 |
| Merges, 1.2 per line | 1.6 | 0.6 |
| Splitting, validation, routing and the response | 1.7 | 0.6, estimated |
| Id look-ups and log records | 1.1 | 0.3, estimated |
| Uploads and the disk cache | 1.4 | 0.3, estimated |
| Per request and batch: futures, encoding, sockets, wake-ups | 4.8 | 0.5, estimated |
| Refreshes and commits | 0.7 | 0.2, estimated |

The floors total about 5 µs. No function had over 6% of the samples. A bulk for 50 services becomes 31 batches, most of under 16 lines, and each runs through code and data that have left the CPU cache.

## Changes

| Change | Gain alone | How it was measured |
|---|---|---|
| A bulk's batches leave in order of owner, a slot's responses share a write, and only a slot's first record wakes the log | 13.4-13.5 to 12.1-12.8 µs; 29% fewer packets, 21% fewer context switches | A switch, three alternating runs on an idle machine |
| Free pages stay resident for 16 s, not 4 s | 0.12-0.15 to 0.03-0.06 page faults per line | Counters of different runs |
| Local batches are not encoded; small ones are [compressed together](log-bytes.md) | Compression and encoding, 18.5% to 14.7% of the profile | One profile each, not apart |
| Timeouts store their future once; short integers skip `memcpy`; an index keeps its id count | Router, HTTP and handlers, 18.1% to 14.9% | One profile each, not apart, and with the second row |

The runtime runs a newly woken task next. So each confirmed batch woke its connection, which wrote that one response before the next batch ran.

Smaller zstd hash tables saved a tenth of the compression for 1 more byte per line, and were left out. An `event_interval` of 61 instead of 8 changed nothing (12.3 µs).

## Result

The traffic of `tenth` for 42 s, on one idle 32-core machine: six indexers on 2 cores each, 200,000 lines/s, eight searchers, up to 900 searches/s, and no TLS.
So short a run has fewer merges and fills than the full profile.

A line costs 12.1 to 12.8 µs there, 2.5 times the floor. 0.2.0 was not run on that machine, so there is no alternating comparison with it. On separate machines, before the first two
changes and with compressed fills, the plateau took 3.9 cores with a narrow store and 4.9 with faults, against 4.3 for 0.2.0 undisturbed. That shows no gain from the other changes.
