# Sending fewer bytes for the log

## Problem

On separate machines an indexer sent 2,000 bytes for a line of 506. The log was 767 of them: 4.5 copies of about 170 bytes.
That saturated links. The target is 1,000 bytes in all.

## Compression

The router compresses a batch once, and the owner logs that form. The table has the surge benchmark's lines, 530 bytes each. Each
cell gives bytes per line, then microseconds per line to compress plus decompress: the best of 15 passes, on a busy machine.

| Lines per batch | LZ4 | zstd -1 | **zstd 1** | zstd 3 |
|--:|--:|--:|--:|--:|
| 1 | 491; 2.0 | 493; 4.4 | 378; 6.5 | 380; 7.3 |
| 5 | 218; 0.8 | 199; 1.2 | 154; 2.1 | 155; 2.8 |
| 15, of 3 services | 181; 0.9 | 157; 1.1 | 122; 1.5 | 121; 2.0 |
| 50, of 2 services | 130; 1.1 | 105; 1.1 | 81; 1.9 | 80; 2.3 |
| 500 | 100; 1.2 | 78; 1.4 | 58; 1.5 | 60; 1.8 |

Level 1 costs 0.3 to 0.8 µs more per line from 15 lines on, where all of ingest had cost 4.3 µs. Negative levels skip the Huffman coding that halves
hexadecimal ids, and level 3 gains nothing.

With lines that small, a record's rows mattered: about 26 bytes of sequence number, timestamp and offsets. They are now stored as differences.

## Upload policy

`cargo run -p dunlin-log --example upload_policies` runs the real writer for 20 minutes of virtual time per row, on the cloud profile, with the log of 33,000 lines/s
(200 writes a second) and no transfer time. Costs are for 60 indexers at $0.005 per 1,000 PUTs.

| Policy | Interval ms | p50 ms | p99 ms | Copies | PUT/s | $/month |
|---|--:|--:|--:|--:|--:|--:|
| Cumulative | 35 | 154 | 277 | 4.5 | 28.6 | 22,213 |
| Cumulative | 50 | 173 | 307 | 3.6 | 20.0 | 15,553 |
| **Cumulative** | **60** | 182 | 320 | 3.1 | 16.7 | 12,961 |
| Cumulative | 70 | 193 | 335 | 2.8 | 14.3 | 11,110 |
| Cumulative | 100 | 217 | 370 | 2.1 | 10.0 | 7,777 |
| Disjoint and hedged | 60 | 236 | 601 | 1.0 | 16.9 | 13,147 |

The plan was 70 ms. But separate machines had measured a p99 of 354 ms at 35 ms, which is 77 ms above this table. By extrapolation 70 ms gives 412 ms, over the
target of 400, and 60 ms gives 397. The difference is about 30 bytes per line. Below 1 MB/s of log, where copies are cheap, the interval falls with the rate to 35 ms.

That extrapolation left no margin. On separate machines 60 ms gave 379 to 432 ms in the 10 s windows before the hot services changed, and 3.3 copies. The default
became 50 ms, until the last section: users notice the latency, and not the 50 bytes per line. `surge-runs.md` has the later runs.

## Each change alone

One run each of `dunlin-sim load --time-scale 0.35 --searchers 3 --surge-factor 1 --search-rate 20 --services 100 --line-rate 3000 --bulk-rate 30`. Bytes are per line.
Latencies are the range of the first five 5 s windows, and half of the bulks wait for several indexers. Bulk responses are not simulated.

| Change, added to the rows above | Logged | Uploaded | All that indexers send | Bulk p50 ms | p99 ms |
|---|--:|--:|--:|--:|--:|
| None | 156 | 547 | 1,217 | 203-221 | 286-326 |
| zstd | 110 | 397 | 1,020 | 193-211 | 298-323 |
| 70 ms | 108 | 308 | 967 | 232-256 | 333-350 |
| Rows as differences, and 60 ms | 97 | 305 | 927 | 228-235 | 322-352 |

## Compressing small records together

In the log objects of real indexers under the surge's traffic, with 48 shards, a fifth of the lines made 37% of the bytes:

| Lines per batch | Share of lines | Bytes per line: header, outcomes, payload |
|--:|--:|--:|
| 1 to 3 | 4% | 13, 42, 219 |
| 4 to 15 | 16% | 5, 22, 139 |
| 16 to 63 | 15% | 1, 14, 89 |
| 256 and more | 56% | 0, 9, 66 |

| Option, computed from those objects (103 bytes per line) | Result | Verdict |
|---|---|---|
| A trained dictionary of 4 KiB | Small payloads fall from 120 to 75 bytes per line | The benchmark has only four layouts. Routers and replay would need it, and it would keep deleted text. |
| One frame per slot | 76 | A successor could no longer read only its own shards. |
| One frame per bulk and owner | Not computed | With 60 indexers a bulk has about one batch per owner. |
| **One frame per shard and slot** | 87 with 24 shards per indexer, 81 with 8 | Built. It measured 99 to 81. |

Batches up to 32 KiB are now compressed by the log, which takes 5% of an indexer's CPU under the log's lock. They still have to reach their owner. With half of the batches
remote, LZ4 took 2.6 points less of the profile than zstd, and 8 more bytes per line (one run each). We chose LZ4, until the last section.

## The policies on real traffic

Six indexers at 200,000 lines/s, with the setup of [ingest-cpu.md](ingest-cpu.md). The row of 50 ms has three runs, and the others one. Separate machines have added 25 to 60 ms.

| Interval ms | p50 ms, one service | p99 ms | Log bytes per line | PUT/s | $/month, 60 indexers |
|--:|--:|--:|--:|--:|--:|
| 35 | 180 | 308 | 380 | 27.7 | 21,500 |
| **50** | 199-201 | 340-343 | 291-299 | 19.6 | 15,200 |
| 70 | 219 | 372 | 226 | 14.1 | 11,000 |

We expected an interval that grows with the unconfirmed bytes to save copies. In a model of the store, nine such rules were no better than fixed intervals:
30 ms plus a fifth of the repeated span gave 3.27 copies and a p99 of 365 ms, between 60 ms (3.44, 360) and 70 ms (3.12, 372). Sparse repeats were not built, and disjoint objects ran only in virtual time.

## Bulk responses

An item's `_shards` is constant. Without it a line's response is 149 bytes instead of 199. `_seq_no`, `_primary_term` and `_version` stay, since conditional writes need them.

## The last 65 bytes

At `tenth` on separate machines (3433607) indexers sent 1,065 bytes per line: 300 of log, 246 of commits, 215 of chunks, 151 of HTTP, 106 of batches and 35 of rows.

The runs are `dunlin-bench surge --profile local --time-scale 0.08 --preload-lines 100000 --search-rate 20`: two indexers at 33,000 lines/s each, with a switch
for the interval and one for the encoding. The machine's load average was 60 to 110 on 32 cores.

| Change, alone | Before | After | Bytes per line at `tenth`, extrapolated |
|---|---|---|--:|
| zstd for the rows that owners send; bytes per search | 1,499 and 2,442; 839 in a shorter run | 333, 242 and 441; 162 in a run with stalls | -28 |
| zstd instead of LZ4 for small batches; batch bytes per line, half of them remote | 58.4 and 59.2 | 51.9 and 51.5 | -12 |
| Slots every 60 ms instead of 50; store bytes per line | 445 and 433 | 412 and 394 | -36 |

That extrapolates to 989. In the two simultaneous pairs, 60 ms raised the one-service p50 from 199 and 197 ms to 213 and 209, and the p99 from 333 and 340 ms to 361 and 350.
Separate machines have measured a p99 of 361 to 391 ms at 50 ms in plain, tripled and `hot-index` runs, so the worst of those may now miss 400.

The other runs were starved of CPU or disk (p99 of 432 ms to several seconds), which changes the number of copies. Two such pairs with all three changes showed **no gain** in store bytes:
416 to 421, and 398 to 404. Indexer CPU was 0.84 to 0.94 cores with only the first change, 0.93 and 1.03 with the second too, and 0.87 and 0.94 with all three.

### Higher zstd levels

The frames of real log objects, 42,000 lines of an assumed 520 bytes, compressed again in one pass. Cells give bytes per line, then µs per line.

| Frames | **Level 1** | 2 | 3 | 5 | 6 | 9 |
|---|--:|--:|--:|--:|--:|--:|
| Up to 32 KiB | 119; 1.5 | 119; 1.5 | 118; 1.7 | 115; 4.9 | 112; 6.5 | 111; 9.3 |
| Larger | 76; 1.2 | 77; 1.4 | 78; 1.8 | 75; 5.2 | 72; 6.3 | 69; 9.6 |

Level 6 would save about 20 sent bytes for 5 µs, two fifths of a line's CPU, so the level stays 1. Rarer commits and fewer merges were not tried: they lengthen a takeover's replay, and add segments to searches.
