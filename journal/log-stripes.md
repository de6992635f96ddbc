# A slow log prefix

## Problem

A stream lived in one of four prefixes, with its seal marker. When that prefix answered after 20 s, a quarter of the indexers could neither confirm a write nor
renew their ownership lease. Moving their shards did not help, since a successor must fence the same prefix.

## Options

| Option | For | Against |
|---|---|---|
| The indexer moves its shards to itself, with a new stream in another prefix | A later failover does not need the slow prefix. | It needs detection, a rate limit, and a commit of records whose slots are undecided, which the model forbids (`ReleaseWithUnconfirmedRecords`). Requests wait until every shard has committed. Not built. |
| **Alternate slots between two prefixes** | Slots are cumulative, so half of them are enough. Nothing waits for detection. | A takeover needs both prefixes. |
| Alternate between all four | Fewer slots are lost before detection. | Every takeover needs all four, and waits for the slowest of four seals and four listings. Not built. |

The protocol's rules are unchanged, by this argument. A skipped slot is an upload that never arrives. A stream counts as sealed once both markers exist, and a writer that sees
one stops early, which it may always do. Listings were never atomic: they must show only the slot that truncation keeps, and that exists throughout. The seeded
simulation runs the real code with both stripes, and `dunlin-model` later gained their interleaved listings (`ownership-model.md`).

Probes alternate too. A stripe whose last successful probe is 500 ms older than the other's is skipped, which restores the full slot rate.

## Result

One run each of `dunlin-sim load --time-scale 0.35 --searchers 3 --surge-factor 1 --search-rate 20 --services 100 --line-rate 3000 --bulk-rate 30 --disturbance slow-log-prefix`:

| During the fault | Failed bulks | Failed searches | Bulk p99 of 5 s windows | Shard moves |
|---|--:|--:|--:|--:|
| One prefix | about 55% | about 24% | | 15 |
| Two prefixes | 0 | 0 | 321-363 ms, from the first window | 0 |

With real processes on one busy machine, `dunlin-bench faults --scenarios slow-log-prefix` failed none of 15,719 requests, and the slowest took 0.47 s.

## A missed caller

A successor polls the seal marker of a live owner, which cannot release once it is sealed. That poll still read only stripe 0. With a marker in stripe 1 alone, as after
a crash between the two PUTs, the takeover took 32.3 s of simulated time. A slow stripe 0 also blocked the poll of the head. It now reads both, and waits 300 ms for the second.

## Replacing the stream

An indexer that died while one of its prefixes was slow could not be taken over. No takeover can avoid that alone: a record that either prefix may confirm has to be looked for in both.
So the writer must give the prefix up first.

| Option | Verdict |
|---|---|
| A marker that retires the stripe for good | The stream then depends on one prefix until the process ends. |
| A flag in each slot: "no slot in the other stripe until a later one here is confirmed" | No request waits. But it changes the format, the lease's start and truncation, which could delete the slot that clears the flag and leave an older one. |
| **A new stream, and a planned move of each shard to the same node** | The first option of this page. The stripes removed its objection, since the old stream still confirms its records. It adds no rule to the protocol. |

The replacement starts after 3 s of lag and ends about 3 s later. In `--disturbance slow-log-prefix-and-kill`, two of six indexers die 10 s after the prefix slowed. With three seeds nothing failed, and the slowest
bulk and search took 3.4 and 3.1 s. Without the replacement, the test of that case fails 108 requests. The cost, without a kill, is one 5 s window with a bulk p99 of 700 to 840 ms and searches of up to 180 ms. The stripes alone had none.

## Costs

- An indexer that dies before it has replaced its stream cannot be taken over until the slow prefix answers. That applies to half of the indexers, not a quarter.
- By arithmetic, a failover takes about 70 ms longer, for the slower of two seals and of two listings.
- Only reads are probed. A prefix that refuses only writes is not skipped, and halves the slot rate until the stream is [replaced](bugs/prefix-that-refuses-writes-is-kept.md).
