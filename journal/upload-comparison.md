# Telling a faulty indexer from a narrow store

## Problem

An upload reports no progress. To one indexer, a store with little bandwidth, its own slow connections and large uploads that hang all look alike, and only the last two should cost it its shards.
Each earlier fix added a local probe with a threshold, and each had a gap: 5 KB/s per connection, a latency over 500 ms, refusals of objects over 20 KiB, and heads, whose first failure takes 15 s.

## Options

| Option | Verdict |
|---|---|
| A stricter local probe | Rejected without a run: six uploads that share the supported 32 KiB/s have the same rate. |
| The leader compares the durations of probes or slots | Rejected without a run: it ejects the busiest indexer of a narrow store, and then the next. |
| **A peer repeats the stalled upload, and then the indexer does** | Chosen. It asks the question that a move depends on, for any length, prefix and latency. |

The store client remembers the oldest unanswered slot, head and data object. After 4 s a random peer sends a probe of that length to that prefix. If it takes under 2 s, the indexer gets ten times as long,
and at least 4 s, for its own. It reports failing uploads only if that fails, the prefix answers a read, and the original is still unanswered, and then probes until it passes, so losing the shards does not clear the evidence.

Three rules keep a busy indexer out of this. Any confirmed slot clears the log's stall. A congested log explains a slow head or data object. The factor of ten exceeds the number of concurrent attempts.
The peer starts with a 512th of the length and stops at its first failure, since a cancelled upload still drains megabytes of socket buffers into a narrow store.

Without the read, an indexer that had lost one of several stores was quarantined for its uploads, with their backoff, a second before that loss was reported. `searcher_without_one_store_keeps_replicas.py --indexer` failed in 4 of 4 runs.

## Result

| Fault of one indexer | Seconds to its report, in virtual time | Writes fail, with real processes |
|---|--:|---|
| 5 KB/s per upload | 9 | 12 s, against 42 and 56 s |
| 25 KB/s per upload | 9 | |
| Uploads over 32 KiB hang, and others take 1 s | 9 | |
| Data objects over 30 KB are refused, or hang | 14 and 17, with the wait for a commit | |
| Heads hang | 13, with that wait | |

With 10 to 300 KB/s per upload on both indexers, and eight times that for the idle one, nothing is reported.

## Cost and limits

- On a store that is slow for all, each indexer causes a comparison at most every 16 s. A faulty indexer sends one probe of up to 32 MiB a second.
- Without a peer, or above 2 s of latency, only the local probes apply.
- A store that refuses a probe's condition before it reads the body passes every probe.
