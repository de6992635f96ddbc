# Failover time

## Problem

Writes and complete searches must resume within 4 s of an owner's death or pause. On separate machines at 200,000 lines/s they took
4.26 and 4.39 s, and 311 bulks failed after the kill. We reproduced the delay on one machine with
`dunlin-bench surge --profile local --control --indexer-count 3 --line-rate 99000 --preload-lines 20000000 --time-scale 0.15 --indexer-fault kill`.
That is 33,000 lines/s per 2-core indexer. It is harsher than six indexers, since each survivor gains half its load.

## Where the time went

| Step | Before | Now |
|---|---|---|
| Detection | 1.0 s | Unchanged |
| Head read, seal | 2 rounds, and a third for each successor but the first, whose conditional PUT lost | 2 rounds, each sent twice; the seal has no condition. 0.2-0.25 s |
| Lease | 1.65 s | 1.1 s |
| List, fence, read the highest slot, read its chain, swap | 5 to 6 rounds in series | The reads run during the fencing. They end 0.9-1.1 s after detection, and the swap at 1.0-1.4 s |
| Bytes replayed | Each successor read the whole stream since its oldest shard's commit | Only its own shards' sections |
| Id hashes | Every waiting batch loaded them | Once, during the replay ([id-lookup.md](id-lookup.md)) |
| Rebuilding the replayed rows | Up to 10 s of the hottest shard: 93-107 MB | A shard with 32 MiB commits after 3.3 s: 39 MB |
| The backlog of writes | One upload at a time | Uploads overlap up to 24 MiB ([log.md](log.md)) |

Each takeover logs these times ("took over a shard").

## Measured

Slowest request to the failed indexer's shards, one run per row, beside other jobs. No request failed in any of them. Which shards the victim
holds differs between runs.

| Changes, added to the rows above | Fault | Write | Search |
|---|---|--:|--:|
| None | Kill | 4.75 s | 4.30 s |
| Lease, seal, replay, id hashes | Kill | 3.67 s | 2.83 s |
| Log overlap; the victim held the hottest shard | Pause | 3.32 s | 4.21 s |
| The same | Kill | 3.82 s | 3.42 s |
| Busy shards commit sooner | Pause | 3.16 s | 3.03 s |

The first group was made together. In simulated time with little data, it took the median takeover from 1.96 to 1.32 s, of which the shorter lease is 0.55 s.

## Options not taken

| Option | Why not |
|---|---|
| Acknowledge writes before the lease ends | The swap now ends about when the lease does, so it gains under 0.3 s. `wait_for_writes` would need a probe of its own. |
| Detect a kill from the reset connection | It gains 0.9 s for a killed process and nothing for a pause or a dead machine, which set the worst case. |
| A shorter silence timeout | False failovers started the collapse in [overload.md](overload.md). |
| A still shorter lease | With probes every 200 ms and up to 300 ms of latency, 1 s survives two stalled probes in a row. The swap would hide little more. |

The shorter lease has a cost. Views need a probe that started within 1 s, so a store that takes over 0.8 s stops searches, where 1.3 s did before. A starved
machine showed it: searches failed with "cannot reach the object store" during a drain. Letting a view wait for a probe of its own, as a get does, would
turn that into a delay. That was built later.

A second indexer that fails within 8 s of the first gets 3 s of silence, so its shards wait about 5 s.

## Two leases

With a 1 s lease, a 1 s stall of the whole store stopped every search: in `dunlin-sim load --disturbance stalls` one 5 s window had a p99 of 1,135 ms.
[Read leases](read-leases.md) also need an ownership lease that reaches the next advance. But every further second of lease is 1.1 s of failover.

The lease is therefore split. `OWNERSHIP_LEASE` covers views, which may lag by 5 s anyway, and the head records it. `ACKNOWLEDGEMENT_LEASE` stays at 1 s, and covers the claim that a
view has every acknowledged write (`_refresh`, `wait_for_writes`, points in time). A successor acknowledges writes after the short one, so their backlog drains, and the
replay and its builds run, while the long one expires. Writes that wait for visibility or need the catalog wait for the long one.

| Ownership lease | Slowest search, median and worst of 20 `owner-killed` seeds | Slowest bulk | Wait for views during stalls |
|---|---|---|---|
| 1 s | 1.91, 2.40 s | 2.12, 2.83 s | 24 s in sum |
| 2 s | 3.28, 3.54 s | 2.10, 3.91 s | 11 s, as without stalls |
| **1.8 s** | 2.96, 3.20 s | 2.32, 3.68 s | At most 46 ms for one search |

All are in simulated time. The first row had fewer searches, which makes its slowest one look about 0.3 s better. 1.8 s is the stall, the probe interval and two latencies of 300 ms.

The wait does not overlap detection. That needs a marker, written on suspicion, that ends the long lease but not the stream. It would gain 0.6 s. But a false suspicion would
then shorten the lease for good, since deleting the marker would break a successor that counted from it, and every probe would read two keys.

## A wrong start

The first two reproductions ran beside compilers at a load average of 90 to 100. Thousands of requests failed in the old build and the new alike, and the
generator's own lag was 0.5 to 6 s. They measured the machine, and were discarded.

## On separate machines, with little spare bandwidth

With 6 indexers, 200,000 lines/s and 100 M preloaded lines, the takeovers after a kill took 1.2 to 3.0 s, but the bulk p99 then stayed at 3 to 5 s for 50 s and
thousands of bulks failed. Dunlin used 0.9 to 1.2 of its 2 cores. System time, mostly the machines' user-space tunnel, went from 1.1-1.25 cores to a flat
1.3-1.45, also on a survivor that took no shard. We read that as a saturated network: a survivor sent about 70 MB/s, and the kill added a fifth. Each successor also read 330 to
630 MB to warm its cache, which at its paced rate is those 50 s.

Warming now pauses while log uploads average over 280 ms. That is about a tenth of the bytes, and it was neither reproduced nor measured on one machine.

## Survivors that ran out of CPU

A `tenth` run of 98643cc failed 1,119 bulks after a kill, although its takeovers ended in 3.3 s. We suspected replays, id look-ups, merges and zstd. The machines' counters ruled them out:

- The time of the pool threads, which run at a lower priority, stayed at 0.1 to 0.2 cores. The added 0.5 core was on the I/O threads.
- It began 6 s **before** the kill, on the victim too, and ended 35 s later on all survivors at once.
- Each survivor had received 16,000 `ShardStatusRequest`s.

The benchmark asked `_cat/shards` once per service and generator, to learn which services the fault would hit. Each call went to every indexer, which summed all its segments and
buffers under the shard locks, for a total that only `_cat/owners` shows. The survivors used about 24 CPU-seconds more, or 1.5 ms per call. The calls also ended after the fault,
so the failed shards' requests were counted among the others.

A monitoring script could do the same, so both sides changed: a status request now goes only to the index's owners and reads only that index, and the benchmark sends one.

## A process that has exited

On real machines, searches needed up to a second for cold reads after the 3.3 s of a takeover. We had rejected a faster detection of kills because pauses set the worst case, but crashes are the commoner fault.
The leader now connects once to an indexer that it suspects, and removes it if that fails without a timeout. A slow or paused process's kernel still accepts.

| 50 `owner-killed` seeds, median and worst | Slowest search | Slowest bulk |
|---|---|---|
| Before | 2.93, 3.27 s | 2.30, 4.07 s |
| After | 2.53, 2.93 s | 1.85, 3.73 s |

A pause is unchanged: searches up to 3.3 s, and bulks 2.0 to 2.3 s in the median. The worst of 150 seeds took 4.5 s. That bulk had begun 0.5 s before the pause, and wrote to an index whose deletion
the paused catalog owner had left unfinished, so it waited for the takeover, the deletion and a new index.

## Two half hours of real faults

Both ran on a shared machine at a load average of 95 to 185, where a process sometimes took 10 s to start. No promise was broken, and no deleted object was read.

| Commit | Faults | Operations | Acknowledged lines | Deleted data, log objects | Peak MB: indexer, searcher | Bucket |
|---|--:|--:|--:|---|---|---|
| 09079ac | 72 | 460,599 | 45.6 M | 4,467; 69,019 | 1,750; 1,852 | Only referenced objects after 1,289 idle seconds |
| c17f745 | 72 | 486,364 | 42.5 M | 2,552; 75,744 | 1,657; 1,890 | Not checked |

| Time to resume, worst | Target | 09079ac | c17f745 |
|---|---|---|---|
| Indexer killed, 5 times each | 4 s | 3.02 s | 3.92 s |
| Indexer paused, 5 and 6 times | 4 s | **5.72 s** (median 2.75) | 2.58 s |
| Store outage | 5 s | 2.08 s | 1.35 s |
| Outage under overload | 5 s | **94 s**, which ran into the next two faults | 1.55 s |
| Overload | 5 s | **9.8 s** | **10.8 s**, in one of two |
| Failed requests with every coordinator killed | 0 | **2,492**, in one of two | **192**, in one of two, most of them from the overload before it |

No request to another node failed when an indexer was killed or paused, but single requests took up to 18 s. The two that we examined were of streams whose wildcard searches include the
overload's indexes. The worst misses of the first run coincide with the machine's highest load, and the same faults passed earlier in that run. That suggests
starvation and does not prove it: the long run has not been repeated on an idle machine.
