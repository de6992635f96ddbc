# What searches may take from an owner

## Problem

At `tenth` an indexer went from 0.7 or 0.9 to between 1.35 and 1.7 of its 2 cores when searches began. From empty caches it sent 143 MB/s, its whole link, and a tenth of the bulks failed.
Views were the longest phase of 11 to 56% of the slow searches ([measurements](where-time-goes.md)).

On separate machines the slow views were those of the two indexers whose hosts took up to 45% of the CPU. Each indexer built 600 segments, ran 180 merges, answered 950 view checks and sent 25 MB/s of chunks a second, so those two saturated.
The profile is flat: builds 13%, merges 12%, zstd 11%, copies 7%, MD5 5%, row keys 4% (one indexer, 20,000 lines/s). So most changes remove waits, or work that a delay creates. [Merges](merges.md#merges-that-searches-caused) has the saved CPU.

"Namespaces" below is `run_surge_namespaces.py`, on a machine that compilers kept busy. Every figure is from one run.

## Chunks

The old rate was 50 MB/s for each core at the start, which is up to 16 in the benchmark, and rose fourfold while the event loop was on time. A request slept for up to 1 s.
Now a token bucket follows the current cores, and falls to a quarter while the log or the event loop is late. Nothing sleeps. Fresh chunks are always sent. A stored read needs eight times its size in the bucket, so the smallest are declined last.

| `tenth` on separate machines, first minute | Before | 32 MB/s per core, decided per request |
|---|--:|--:|
| Fills from owners; from the store, MB/s | 600; 337 (an earlier run) | 175; 413 |
| Acknowledgement p50 in 10 s windows, ms | 649 to 1,939 | 314 to 350 |
| Their p99, ms | 1,738 to failed | 491 to 717 |
| Failed bulks | 634 | 0 |
| Failed searches | 2,325 | **4,083**, and 6,900 more in the ramp |

**That version protected the log and made searches worse.** We had treated the store as an unlimited second source, but its limit is requests: 4,400 a second in that profile. A batch of 50 footers was declined as one large request, and became 50 reads of the store.
A host's pauses also counted as lag, so owners sent about half of their budget. Other changes in the same build added small reads.

The owner now decides for each run of adjacent chunks, and serves whole small segments first, since each costs a request of its own. The rate is 48 MB/s per core, and only 50 ms of lag lowers it. In namespaces, with 60 MB/s links that this budget exceeds, the worst window's acknowledgement p99 was 655 ms and no bulk failed.
Cold searchers read the store 2.3 times per search, against 4.7 in a run of the first version at half the search rate and with a higher request limit. That is no controlled comparison.

| Considered | Why not |
|---|---|
| Follow CPU utilization | Merges use every idle cycle at low priority, so it would decline reads beside work that they preempt. |
| Follow the round trip to the coordinator | It would tell a full link from a slow store, which the log's delay cannot. Not built. A slow store therefore lowers the rate too. |
| The owner decides which chunks are fresh, as before | A searcher's view may still call a committed segment fresh, and a refusal then restarts the search. The request now says whether it has another source. |

Adjacent chunks share a disk read. On the plateau in namespaces that gave 26 reads per served MB instead of 51.

## Views

A log of every view that took over 10 ms, and the code, showed these waits.

| A view waited for | Change |
|---|---|
| The locks of a batch of 64 builds that was queued for the pool | A batch holds no lock. It discards the result for an index that was locked meanwhile. |
| The pool's queue, for a build of over 64 KiB | Such a build has a second share of the pool. Background builds follow the current cores. |
| A whole advance and its announcement, if that had taken the lock to catch the index up | The advance releases the lock in between. |
| Any advance that began over 2 s ago, although waiting does not speed it up | A view may be 4 s old, as a leased one already could. |
| An advance of 40 tiny builds, each with two switches of threads | It builds up to 16 KiB itself. |

They were measured together. In namespaces, with two indexers at 56,000 lines/s on two shared cores, the plateau's mean wait for views fell from 6.4 and 10.0 ms to 1.9 and 1.9, and the p99 of its first four windows from 445-486 to 76-103 ms.
On separate machines the mean fell from 91 to 5 ms between seconds 210 and 265, and from 27 to 25 between 300 and 355, when hosts took up to half of three indexers' machines. Those runs differ in other changes and in their hosts.
Two alternating pairs on two cores that all nodes shared were useless: the same build had 119 and 817 slow searches.

## Leases

| Fault | Change |
|---|---|
| A lease allowed for the last advance's build time and 150 ms, of which clock drift takes 120. Any slower build left the holders without one. | It allows for the decaying maximum, up to 300 ms. |
| An owner that was late by 100 ms found every holder slow, and refused all leases for 10 s. One then got 1,845 checks a second, twice the others' rate. | A holder is slow only relative to the median. |
| Segments under 64 KiB were not announced, so a search on each replica waited for one every second. | All are announced. |

Only unit tests show these gains. The first delays new lines on a noisy owner by up to 150 ms more: the p99 until a line is searchable went from 1,383 to 1,439 ms in namespaces.

## One round trip to the owner

A search without a lease asked for the view, and then for the bytes of the new segments. A replica now sends the highest segment number that it knows, and the response has up to 256 KiB of later single-chunk segments.
Segment numbers ascend, so the owner keeps no state. A merge that began earlier has a lower number, and is loaded as before.

In namespaces the roots' mean wait for owners' bytes fell from 1.11 to 0.69 ms, and chunk requests from 0.49 to 0.45 per search. We had expected half of those requests to go. Partitions, which load every small segment, came with the same build.

The first version broke the rule that delay creates no work: every check that was sent before a response arrived asked for the same bytes. On simulated links of 0.2 MB/s, owners queued 9.3 MB of views while 3.6 MB left, and a shard gave no view for 38 s.
A segment now goes with at most three responses, and with none while the log is congested. `narrow_links_make_bulks_queue` found it. Over six seeds, views fell from 5.9-10.9 MB to 0.2-0.3, and failed searches from 192-351 to 20-77.

## What remains

- An indexer whose host takes half of its CPU still delays its shards' views and writes. Only one indexer may be ejected, so two bad hosts take turns, and each move costs hundreds of slow searches.
- Searches added 0.4 to 0.5 cores per indexer before the changes to merges, against a target of 0.25. An indexer answers about 770 calls a second.
- Each advance leaves holders without a lease for about a round trip and 25 ms. Announcing the next view with the time at which it applies would remove the owner from that step. It changes the modelled protocol, and was not built.
- A commit uploads at the speed of the link, and yields to the log only once that is late. A wave of merges filled 70 MB/s links for 15 s in namespaces, with an acknowledgement p99 of 1.1 s.
- A false positive of an id filter probes the hashes of every segment. Id look-ups were up to 7% of an indexer's samples.
