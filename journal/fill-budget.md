# The fill budget

## Problem

At `tenth`, a cold start and a scale-in had windows of 2 to 6 s. A one-core node moves about 45 MB/s, and could have 192 MiB of loads in flight. A search that lacked one
fresh chunk, or nothing, queued behind them. Loads also ran on after their searches had ended.

## Options

| Option | Verdict |
|---|---|
| A fixed 15 MB/s per core | Not built. A new replica on a fast network would need seconds for 100 MB. |
| A rate adapted by event loop lag | Not built. It is another controller, and a saturated link causes no lag. |
| One batch in flight per class, for at most 64 ms | Chosen. The rate follows the link, and a slow source cannot block the others. |

Fresh segments and misses of up to 256 KiB never wait. Callers wait before a load is registered, so cancellation needs no code, and no search joins a queued background load.

## Measurements

`dunlin-sim --seed N load --indexers 3 --searchers 3 --surge-factor 4 --search-rate 60 --services 100 --bulk-rate 20 --time-scale 0.15 --memory-cache-mb 256
--preload-lines 12000000 --megabytes-per-second 45`, with seeds 1 to 3. All figures are p99s in ms.

| Variant | First 5 s | Mean of the 12 later windows | Multi-day |
|---|--:|--:|--:|
| No budget | 811, 1,129, 818 | 177, 213, 190 | 321, 338, 346 |
| Budget | 975, 769, 636 | 179, 166, 172 | 467, 548, 357 |
| Budget, and small old reads sent twice (chosen) | 642, 705, 633 | 149, 156, 171 | 437, 373, 350 |

The gain is about a fifth, and that of the budget alone is within the noise. Multi-day searches pay for it. The simulation does not reproduce the windows of several seconds, so
the budget remains to be judged on separate machines. The runs counted every request when they decided whether a node is busy; that throttled a lone 30-day search (`cold-search.md`).

## On separate machines: removed

The budget was added in 7ddc056. Two `tenth` runs with it (4fb4ba8) had first windows of 3.3 and 4.4 s, and last windows of 7.9 and 8.4 s, with 10 s timeouts in both. The run
before it (9daa068) had 2.1 and 1.4 s, and no failure. Other changes landed between them, but the slow searches had waited 4 to 10 s for loads while their nodes received only 20
to 35 MB/s, against up to 70 before. A limit on demand misses does not make them fewer: it only moves their queue, and one batch at a time leaves the link idle for a round trip
after each. Pacing remains only where nobody waits, in the loading of replacement replicas. `surge-runs.md` has the runs after the removal.

## Old chunks in the cache

A separate tenth of the cache for old chunks was planned and not built. `quick_cache` already resists scans: after a scan of ten times the capacity, all of 800 chunks that
had been used twice remained. A test keeps that true. A recent chunk that no search has used since it was loaded has no such protection.

## One budget for the loads that nobody waits for

Warming had its own rate, permits and pauses, beside two pacers for copies, so together they could take over 200 MB/s of a one-core searcher. Now a batch holds back all batches of the same or a lower priority for the time of its bytes:
moves at 120 MB/s per core, other copies at 60, a home's small chunks at 40 and its large ones at 5. It has no measurement of its own.

A replica also asks the owner if its parent in the fill tree has not sent fresh chunks after 15 ms, within the budget of hedged reads. In a test with a stalled parent, the search takes under 50 ms. It had to wait 120 ms for the probes.

## The cost of a byte

**Wrong guess:** that copies were much of the 14 ns that a received byte costs at `tenth`. In a profile of four searchers with empty caches on one machine, all copying had 9% of the samples, system calls 15%, page faults 13%,
and decryption, checksums and decompression 3% together. The rest was searches and the builds of derived data.

| Attempt | Result |
|---|---|
| Encode a large response in place, and cache a received chunk without a further copy | Encoding, decoding and keeping batches of 1.3 MB: 0.35 to 0.48 ns per byte before, and 0.29 to 0.35 after, in four alternations. Kept. |
| Huge pages for new memory | The first write of 600 MB cost 2.3 and 2.5 ns per byte, with stalls of up to 10 ms, against 0.33 with small pages. Probably the virtual machine's host had to supply those pages. Not built. |
| Populating each chunk's pages with one system call | 0.33 ns per byte, as without it. |
