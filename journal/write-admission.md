# Writes on a narrow store, and under overload

## Problem

With the store at half its bandwidth for 30 s, every bulk failed, and kept failing for 40 s afterwards. In a full-size run, 94 M lines of failed bulks
were stored, since each owner admitted its part of a bulk alone.

## Causes and changes

| Cause | Change |
|---|---|
| Slots repeat everything unconfirmed, so slower uploads sent more: 63 copies. The guard exempted streams under 4 MB/s, and never went below 2 copies. | The interval follows the upload duration at any rate, down to one upload at a time, and doubles while none finishes. |
| The log took 32 MiB whatever its throughput, so admitted writes timed out. | Its budget is the bytes that it confirmed in the last 3 s. |
| One owner refused a batch after others had logged theirs. | The router asks first, before validation. An admitted batch has a higher limit. |
| Commits were hedged, and each hedge was cancelled after 3 s. A trace showed 13 MB of data PUTs starting per 4 s, and 1 MB finishing. | No data PUT is hedged while the log is congested. |
| The log is one flow, and shares a link equally with each commit upload. | One commit upload at a time while the log is congested. |

Asking always would double the calls of a bulk. So each response says whether the shard is under half of its limits, and that holds for 1 s from the request's
sending. An admission reserves nothing: at ten times the load, most bulks that pass one shard fail at another, and their reservations would fill the budget.
Only a check that had to wait counts, for 50 ms, so that the queue does not pass at once. This replaced the router's per-index shedding.

## Results

One run each of `dunlin-sim load --surge-factor 1 --search-rate 20 --services 100 --bulk-rate 30 --disturbance narrow-store`. About 900 bulks are sent during the fault.
The first two rows have 3,000 lines/s, and the others 10,000, with `--time-scale 0.2 --searchers 2`. Other work landed between rows 2, 3 and 4.

| Change, added to the rows above | Refused | Outcome unknown |
|---|--:|--:|
| None | 747 | 1,203 |
| Slot spacing | 556 | 877 |
| Admission of whole bulks, with the log's budget | 802 | 97 |
| Two commit uploads at a time, and fewer hedges ([upload-priorities.md](upload-priorities.md)) | 474 | 72 |
| No hedge of data | 82 | 22 |
| **One commit upload at a time** | **35** | **0** |

In the last run 96% of the bulks were acknowledged, after 2 to 3.7 s at the median, and the p99 was 342 ms from 4 s after the fault. Two searches failed, waiting for shard 0.

`--disturbance ingest-flood` sends ten times the bulks to a store that takes only its earlier bytes. Goodput was 2.2 times the earlier rate, since the log then sends about one copy.
No outcome was unknown, and the p99 was 344 ms from 4 s after the flood.

## Overload of the CPU

One real indexer, pinned to one core, was offered ten times its closed-loop rate for 60 s, in bulks of 1,000 lines on 1,500 connections. The machine had a load average of about 100 on
32 cores, so the indexer got 17 to 66% of its core, and the client could not send everything. One run each, of release builds from before the changes to commit uploads:

| Build | Lines per CPU-second, closed loop | In the flood | Its 10 s windows | 503s |
|---|--:|--:|--:|---|
| Per-index shedding | 295,000 | 132,000 | 37,000 to 180,000 | some |
| Admission of whole bulks | 295,000 | 134,000 | 71,000 to 213,000 | none |

That is 45%, against a target of 80%, and some clients timed out in both runs. A refused bulk is no longer validated, but its body is still read and split before its shards are known.
Many refusals said that the store did not respond, which suggests that this work delays the event loop.

`tests/operations/measure_bulk_goodput.py` then offered ten times the peak in an open loop, in uncompressed bulks of 1,600 lines. One run of 30 to 40 s per row, on one core of a busy machine:

| Change, added to the rows above | Connections | Goodput | Indexer memory |
|---|---|--:|--:|
| 0.2.0 | Unbounded | 9% | 6,587 MB |
| A key's bodies in progress are bounded from their headers | Unbounded | 30% | 3,151 MB |
| The 429 is sent first, and the body dropped with `MSG_TRUNC` | Unbounded | 42 to 45% | 956 MB |
| A refusal is delayed by 3 s, and past 2,048 of them the body is not received | Unbounded | 27%, with a saturated generator and some 503s | 1,029 MB |
| The same, with the generator's send buffers at 128 KiB | 2,000 | 72% | 868 MB |
| Free pages stay resident ([ingest-cpu.md](ingest-cpu.md)) | 2,000 | 86% | 931 MB |

Partly read bodies had filled the budget and then failed together. We expected an unread refusal to be free, but ten times the load is 1 GB/s per core, and on loopback
the receiver also runs the sender's TCP: dropping the bytes took a quarter of the core. The last two rows are an easier test, since the delay holds the connections and
most bulks are never sent. The delay's gain alone was not measured.

Five minutes on an idle machine, one run each, side by side:

| Clients | Goodput | Worst 10 s |
|---|--:|--:|
| 2,000 connections | 85% | 71% |
| The same, with gzip | 94% | 83% |
| The same, uncompressed, reading no response until the body is sent | 87% | 71% |
| 15,000 connections, **a miss** | 25 to 33% in three sampled windows; the run timed out | |

In the last row the indexer used half of its core, because the generator's one process was saturated. With four it gave 60%: see [cheap-refusals.md](cheap-refusals.md#many-connections).

At `tenth` on separate machines, a narrow store gave 87% goodput and 5,962 refusals, but 560 bulks failed with 503. That also misses its target.

An owner's delayed writes now queue behind one poller per shard and threshold. Each had polled every 20 ms. That change was not timed.

## Admitted bulks that timed out

The 560 failures named one owner, whose log fell from 3.7 to 1 MB/s. Its budget still reflected the earlier rate, and its queue released the oldest bulks,
which had the least time left. `dunlin-sim load --surge-factor 1 --search-rate 1 --services 100 --bulk-rate 100 --line-rate 10000 --searchers 2 --indexers 3
--disturbance narrow-store --store-bandwidth-divisor N` gives the same error. Cells hold 503s and acknowledged bulks, of about 9,100 in seeds 1 to 3:

| Variant | N = 2 | N = 6 | N = 9 |
|---|--:|--:|--:|
| None | 0; 9,145 | 95; 4,185 | 677; 2,092 |
| A quarter of the budget while the log is congested | | 1; 4,258 | 317; 2,641 |
| A quarter, and a delayed bulk needs the time of 8 uploads | | 0; 3,816 | 102; 2,517 |
| A quarter, and 4 uploads | 0; 8,201 | 1; 4,332 | 181; 2,484 |
| **Half, and 3 uploads** | 0; 8,753 | 1; 4,365 | 227; 2,387 |

We chose half, since a quarter costs 10% of the goodput at N = 2. On an earlier build, the rule of 8 uploads alone gave 331 against 570 at N = 9.
Reserving a bulk's bytes for all shards of an owner in each check gave 509, and nothing on top of the other two, so it was removed.
The remaining 503s were not examined.

On separate machines, one run of 9fc98dc had 67 of them against 560, and 122% goodput against 87%. It also had the 60 ms slots, so the gain is not this change's alone. Its acknowledgement p99 was 454 ms, and
403 to 570 before the limit began. One generator lost nearly two thirds of its CPU to its host. In two sampled windows it measured 454 and 570 ms, and the other three 364 to 375.

## What went wrong

- We expected the log's repeats to be the whole cause. After that fix, goodput was still near zero, and nine tenths of the bytes were commits.
- We then suspected the simulated link, whose flow window is large for a scaled-down rate. A smaller one changed little (494 failed bulks against 546), so the link is unchanged.
- A shard that cannot commit first counted all its bytes three times. That also refused the light indexes of a shard that a heavy one had filled. It now counts only later bytes.
- With 3 indexers the flood's first second still gave 52 unknown outcomes. Routers held ample headroom, and the log repeated that burst several times before
  any upload had been slow. Uploads now overlap only up to the bytes of the last 3 s.
- A store that answers 500 at once leaves no upload pending, so a full window was resent every 400 ms at any size. It now waits up to 2 s, by its bytes:
  under 3.5 MB/s for 6 MB of unconfirmed records in a unit test, where 400 ms gives 15.
