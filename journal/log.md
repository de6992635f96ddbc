# The log

## Problem

A write may be acknowledged only once it is in the store. A PUT takes 50-300 ms, and 1% take 1 s more. The
targets are an acknowledgement p99 of 400 ms and at most 35 PUTs a second per indexer. Acknowledgements must
stay in order, because a later operation can depend on an earlier one (a version conflict, a duplicate).

In-order acknowledgement is what makes stalls expensive. With disjoint objects every 50 ms, one stalled PUT
holds up the 20 that follow it, so a 1% stall rate delays about a fifth of all writes.

## Upload policy

The interval and compression have since changed ([log-bytes.md](log-bytes.md)), and so has the guard against congestion.

A small simulation made before any code existed gave these figures:

| policy | p50 ms | p99 ms | PUT/s | bytes sent per byte |
|---|--:|--:|--:|--:|
| one upload at a time, 200 ms | 295 | 1,283 | 4 | 1.0 |
| overlapping uploads, 200 ms (Elasticsearch Serverless) | 284 | 1,203 | 5 | 1.0 |
| overlapping, 50 ms | 248 | 1,198 | 20 | 1.0 |
| overlapping and hedged at 300 ms, 50 ms | 234 | 497 | 20 | 1.0 |
| cumulative, 50 ms | 172 | 305 | 20 | 3.5 |

A shorter interval alone gains nothing at p99 (1,203 to 1,198). Hedging alone gains 700 ms. Repeating every
unconfirmed record in each object gains 190 ms more, and also lowers the median: a write waits for the
fastest of several PUTs, where with disjoint objects it waits for the slowest.

We then ran both on the real code: `cargo run -p dunlin-log --example upload_policies`. The cumulative rows
use `LogWriter`. The pipelined rows use the store client's own hedging and acknowledge in order; that
alternative has no replay, since it lost before it needed one. Each row is 20 minutes of virtual time with
uniformly random arrivals, so CPU and transfer time are absent. The cost is for 60 indexers at $0.005 per
1,000 PUTs.

| writes/s | policy | interval ms | p50 ms | p99 ms | p99.9 ms | PUT/s | $/month |
|--:|---|--:|--:|--:|--:|--:|--:|
| 200 | cumulative | 25 | 138 | 250 | 282 | 39.9 | 31,061 |
| 200 | **cumulative** | **35** | 154 | 277 | 306 | 28.6 | 22,214 |
| 200 | cumulative | 50 | 173 | 307 | 334 | 20.0 | 15,554 |
| 200 | cumulative | 100 | 217 | 371 | 406 | 10.0 | 7,778 |
| 200 | pipelined + hedged | 25 | 246 | 655 | 871 | 40.5 | 31,458 |
| 200 | pipelined + hedged | 50 | 235 | 609 | 841 | 20.3 | 15,770 |
| 200 | pipelined + hedged | 100 | 240 | 579 | 846 | 10.1 | 7,891 |
| 1 | cumulative | 50 | 170 | 310 | 383 | 1.7 | 1,337 |
| 1 | pipelined + hedged | 50 | 179 | 589 | 769 | 1.0 | 795 |

- The cumulative rows agree with the simulation within 7 ms. The hedged rows are 110 ms worse than
  simulated. The simulation hedged at exactly the store's maximum latency, which a real client does not know.
- Pipelining gets worse as the interval shrinks, which we had not expected: more objects mean more stalls
  ahead of each write. No interval meets the target.
- 25 ms breaks the request budget and 100 ms misses the p50 target of 200 ms, so 50 ms was the first
  default. On separate machines, network and transfer time added 40 ms or more: the p50 was 213-217 ms and the p99
  391-436 ms. The default is now 35 ms, which costs 43% more requests; one shortened run
  then had a p50 of 207 ms, so it gained only 6-10 ms there, against 19 ms in virtual time. The one-write rows use 50 ms.
- A lone write is repeated after 125 ms. That costs 0.7 more PUTs per write and halves its p99.

Repeats multiply bytes by 3.5, so payloads are compressed once with LZ4 and the slots share those bytes.

Repetition has a feedback loop: a slow path makes objects larger, and larger objects are slower. The first
guard spaced slots so that a stream sent at most 100 MB/s. That guessed the bandwidth, and the first run on
separate machines proved the guess wrong: four indexers shared one store machine that took about 100 MB/s in
all. One of them sent 3,376 MB for 267 MB of log, 12.7 times, and the six together loaded only 240,000
lines/s at a third of their CPU.

The guard now bounds bytes in flight, which needs no estimate of bandwidth. Uploads overlap while their
objects total at most 8 MB, twice what 33,000 lines/s need. Above that the log sends one object at a time,
with no repeats, and starts another only if the first looks stalled.

A fixed 8 MB turned out too low once the interval was 35 ms: the surge's acknowledgement p99 was 436-662 ms with no other cause in the write path. A small
model with transfer times, 60 s per cell, gave p50/p99 in ms:

| Log MB/s | Link MB/s | Fixed 8 MiB | Fixed 24 MiB | 0.3 s of the delivered rate | 0.4 s |
|--:|--:|--:|--:|--:|--:|
| 7 | 1,000 | 171/306 | 168/291 | 170/303 | 168/294 |
| 10 | 1,000 | 189/367 | 173/297 | 176/316 | 173/302 |
| 15 | 1,000 | 250/541 | 184/313 | 189/354 | 185/320 |
| 27 | 1,000 | 389/1,243 | 243/455 | 374/1,199 | 244/515 |
| 7 | 25 | 414/696 | 1,093/1,755 | 414/696 | 431/758 |
| 10 | 50 | 235/469 | 491/769 | 249/456 | 364/601 |

The limit is now 0.35 s of the delivered rate, between 8 and 24 MiB. At 50 MB/s of log every variant sends each byte about once.

## Fencing

The store fences writers. No clock and no read after the PUT is involved. Elasticsearch Serverless reads a
lease after each upload, which adds a whole round trip to every acknowledgement.

A review of the first design broke it in these ways. An exhaustive state search confirmed the first four.

| Rule that failed | Schedule | Rule now |
|---|---|---|
| Delete a slot once it is committed | The owner deletes every slot and pauses. The successor lists nothing and fences slots 1-16. The owner wakes and confirms slot 5,001. | Keep a confirmed slot, and delete below it only after a later probe found no seal. |
| Fence above the highest slot of any kind | One successor lands only its last fence. A second fences above that one, and the owner confirms a slot below both. | Fences directly follow the highest data slot. |
| Read back a timed-out compare-and-swap | The owner sees the old head and resumes. Then its release lands. | An unanswered conditional write is undecided until the ETag changes. |
| Swap the head after fencing | The fenced owner's release lands, a third node claims, and the successor swaps over that unfenced node. | Restart the takeover if the head names a stream that is not fenced. |
| Only successful writes wait for the log | A retried `create` gets 409 from a pending write, the shipper drops the line, and the owner crashes. | Every reply waits for a slot that started after it was decided. |
| Any successor sweeps a sealed stream | It deletes records that another shard has yet to replay. | Fence, then read every head, then sweep. |

## Replay

Ten seconds of log are 200 objects, and each record is in 3.5 of them. A takeover has about 3 s, and up to
eight successors replay one stream from one prefix.

| Option (arithmetic, not measured) | Rounds | Requests per successor |
|---|--:|--:|
| Read every object | 1 | 200, and 3.5 times the bytes |
| List again, read every header, then the needed ranges | 3 | about 260 |
| Follow each object to the last slot confirmed before it | about 57 | 57 |
| **Each header lists the confirmed slots** | 2 | 57 |

Eight successors at 260 requests would be throttled for seconds on a prefix that allows 550 reads a second.
The chain costs about 12 bytes per entry in each header. It also makes the second listing of the original
design unnecessary: after fencing, the highest data slot is final, and it and its chain hold every record
that can have been acknowledged. A slot that lands later is lower, so it adds nothing.

Replay cannot treat a missing object as an error, because an idle shard's head can point below the truncated
part of the log. It cannot ignore one either. So each record names the previous record of its shard, each
object names every shard's newest record, and replay fails unless that list is whole.

Positions count records, not sequence numbers. A conflict or an index deletion consumes no sequence number
but must still be replayed.

### The first replay collapsed under overload

The first full surge ran on a machine that other jobs had saturated (load average 70 on 32 cores). One
indexer missed its heartbeats, and the takeover never finished: 14 of 16 shards were still unserved 200 s
later, and the indexers had grown to 3.5 and 5.1 GB. Nothing was lost, but half of all requests failed.
Paused-time tests had not shown it, because their store has latency but no bandwidth. There were four causes:

- The chain listed every slot that had raised the confirmed position. Those objects still overlap, so replay
  read each record several times, not once as the table above assumed. It now lists an exact cover: each
  link ends where the next begins.
- Reads did not know the object's size, so the store client hedged and timed out multi-megabyte reads as if
  they were small. Links now hold sizes, and at most 64 MB is read at once.
- One failed read discarded all the others, and the retry started again at the same load.
- Shards shared a replay only if their takeovers started together. After the first failure none did, so eight
  shards each read the whole stream.

`StreamReplay` now keeps every finished step and serves all the shards that a node takes from one stream.
Records are also grouped by shard, and each link gives the sections' sizes, so a successor reads only its own shards' bytes
([failover.md](failover.md)). A test holds it to under a third of the stream's objects for eight shards.
