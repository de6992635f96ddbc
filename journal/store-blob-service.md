# The blob service

## Problem

Fencing can only be tested on a store whose conditional writes are atomic, and the benchmarks need cloud latency, rate limits and
faults. `s3s-fs` checks a condition and then writes without a lock. MinIO accepts `If-Match` on a missing key. SeaweedFS took 2-12 s
per round of 16 racing writers. So `s3s` supplies the protocol, and the storage is ours.

## Storage

| Option | Verdict |
|---|---|
| Keys as paths | `a` and `a/b` collide, keys can be too long or contain `..`, and listings need sorting. |
| A file named by the key's hash, replaced by rename | A reader could open a version before it is durable. |
| An append-only log | Fewest syncs, but it needs compaction, and log objects are deleted all the time. |
| A numbered file per version, with its key in a trailer, and an index in memory | Chosen. Start-up reads every trailer. |

Only the last was built. A write is staged and synchronized while the injected latency runs; at its moment of effect it locks its key,
checks its condition, renames and synchronizes the directory. So the disk's latency is mostly hidden: at 165 MB/s the median PUT takes
180 ms, against the profile's 177 ms. A conditional write that finds its key locked gets 409, so races produce S3's errors by themselves.

If the directory fails in the middle of a commit, the process aborts. Answering 500 and continuing would let the index accept a second
put-if-absent of a key whose first file is already on disk. An unreadable object file stops start-up for a similar reason: skipping it
could drop a fence.

The SIGKILL test shows that recovery is right after a process crash. It cannot show that the syncs are sufficient, since the page cache
survives; power loss has not been tested.

## Measurements

The figures are in `docs/object-store.md`. The required 10,000 GETs a second and 150 MB/s of PUTs leave the latency distribution
intact. At 252 MB/s the p98 rises from 302 to 411 ms. CPU is higher than expected: about 220 us per 32 KiB GET and 2 ms per 200 KB PUT,
about 60% of it in the kernel, on a machine with a load average of 15-20. It has not been profiled. The candidates are the hand-offs to
blocking threads (one per GET, three per PUT) and contention on the two directories.

## Traps

- `s3s` logs every 404 as an error, and indexers probe for missing seal markers five times a second. Its calls run without a subscriber.
- Without a secret, `s3s` refuses signed requests, so their signatures are removed. It decodes `aws-chunked` bodies only while it checks a
  signature, so those would then have been stored with their framing. They are refused instead.
- Repeated reads are counted exactly, with interval boundaries. A bitmap of 4 KiB blocks would report neighbouring chunks as repeats.

## Capacity of one service

One service with 4 I/O threads and the `cloud` profile, on a 32-core AMD EPYC virtual machine with ext4 that was running other
work. Runs last 3 to 6 s and are limited by the client's concurrency, so they are lower bounds.

| Load | Rate | p50 | p98 | Service CPU |
|---|---|---|---|---|
| 32 KiB GETs, 1,900 connections | 10,200 a second | 181 ms | 310 ms | 2.3 cores |
| 32 KiB GETs, 4,000 connections | 20,800 a second | 183 ms | 320 ms | 4.2 cores |
| 200 KB PUTs, 150 connections | 165 MB/s | 180 ms | 302 ms | 1.7 cores |
| 200 KB PUTs, 250 connections | 252 MB/s | 192 ms | 411 ms | 3.5 cores |

```
cargo build --release -p dunlin-blob --example measure_blob
target/release/examples/measure_blob serve /tmp/blobs cloud      # prints its address
target/release/examples/measure_blob get http://ADDRESS/dunlin 32768 1900 3
```
