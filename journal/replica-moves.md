# When replicas move

## Problem

At `tenth` on separate machines, 0.5.0 loaded 175 to 310 MB/s for moved replicas on a steady plateau, and 660 MB/s into the 20 remaining searchers during scale-in. New lines are 17 MB/s.
Each move also leaves cold rows, indexes and results on its target. From the code:

- A searcher above 1.3 times the mean, or 12 to 25% of a core, shed any replica on a 5 s average, whatever its bytes. One replica of a busy unit exceeded that limit by itself.
- A unit's cost was the mean of its last 16 requests, so one request of 100 ms tripled it.
- A new replica reported only what it had read, so its searcher looked empty and attracted more.
- Nothing kept the first searchers' bytes for scale-in.

## The model

`surge_model.rs` in `dunlin-cluster` drives the planner through the surge with Zipf loads, noisy costs, hosts that steal CPU and sizes that new replicas underreport. It counts the searched bytes of each replica that starts
on a searcher outside its unit's list. It has no caches: a standby is assumed to keep everything, and rows are not counted. So it overstates the gain in scale-in.

    cargo test --release -p dunlin-cluster --lib surge_model -- --include-ignored --nocapture

| GB copied, seed 0, 20 to 150 searchers, 64 GB searched | Ramp | Plateau, 60 s | Hot change, 50 s | Late plateau, 40 s | Scale-in |
|---|--:|--:|--:|--:|--:|
| 0.5.0 | 102.7 | 14.3 | 32.7 | 11.2 | 48.2 |
| Sustained loads, repayment, standbys on the oldest searcher (602dfd2a) | 70.0 | 7.6 | 23.1 | 4.1 | 3.7 |
| Moves only to newer searchers unless saturated, slower counts | 66.6 | 6.7 | 14.8 | 1.0 | 2.6 |
| Optional replicas from 5 requests a second, not 2; a saturated searcher sheds less | 61.2 | 3.5 | 16.1 | 1.5 | 3.5 |
| No move while the searcher's saturated unit is being copied | 61.5 | 3.5 | 10.7 | 2.9 | 3.4 |
| A slot's second replica is always optional (138ea7c7) | 63.9 | 5.4 | 12.5 | 1.5 | 3.6 |

Two seeds differ by up to 2 GB in a phase. The figures of 0.5.0 are 240 MB/s on the plateau and 800 in scale-in, near those of the real machines.

With an earlier form of the model and 1,500 searchers, a plan took 9 to 21 ms, and 26 at most, for 9,300 units; 0.5.0 took 13 to 20. The table changes 150 entries a second in scale-in, and 10 on the plateau.
A step of the load was spread in 2 s with 150 searchers and in 6 s with 1,500.

## Design

| Rule | Why |
|---|---|
| A searcher above its limit for 20 s sheds only to searchers that joined later. A saturated one sheds to any. | The limit exists to use new capacity. Among equals it only follows noise. |
| It sheds the most CPU or memory per copied byte first, and needs a core of load for each 4 GB. | Copying and indexing then cost about two minutes of the unit's searches. |
| A unit on a saturated searcher grows at once, by 250 MB for each serving replica. | Loading one replica for each source took three rounds. Saturation is the searcher's, since several slots of a hot index may share one. |
| A unit's oldest searcher stays its standby for an hour. It renews its chunks and loads none. | Scale-in returns the unit to its bytes. This replaces the standbys of large units and the list of former searchers. |
| A full cache adds to a kept segment only the chunks whose reads continue. A large chunk is copied only then. | Any other chunk would evict one of the same value. |
| A small slot or range has a second replica from 5 requests a second, if caches have room. | It is a hedge's target, and halves the first seconds of a surge. That gain was not measured. |
| Counts and sizes keep a decaying peak. Costs are means over the window and 64 earlier requests. | These replace the two shrink delays. |

## On one machine

The small `tenth` of `run_surge_namespaces.py`: 4 to 30 searchers, 45 M rows, one run each, on a busy machine. Other changes landed between the runs, so only the last two rows are a pair.

| MB/s | Standbys on the plateau | Moves in scale-in |
|---|--:|--:|
| 0.5.0 | 7.0 | 63 |
| Standbys that load, while their searcher has room | 3.0 | 61 |
| Large chunks only while their reads continue | 9.4 | 40 |
| Standbys that load nothing, and a moved home's small chunks | 0 | 84 |
| The third row's planner, with those small chunks | 4.8 | 67 |
| Standbys that load nothing, and full caches that add only what is read | 0 | 36 |

Later runs with a tighter request limit of the store had 48 and 82 in scale-in.

## A small tier

The design above made `local` [slower](bugs/small-tier-scales-out-slowly.md), where three searchers with disks are the only sources.

| Change | What it replaced |
|---|---|
| A searcher has at most 400 MB of working sets in transfer. So a cold source sheds at once, and a slow link sets its own pace. | 90 MB a second and core |
| A searcher with a disk sheds its busiest units first, and its standbys keep their chunks on that disk. | The least searched bytes first, and standbys in memory |
| Homes warm small chunks at 60 MB/s per core. Large ones follow at 30 with eight reads, only while no small one loads. | 40; and 5 with two reads, concurrently |

With 100 M lines and 3 to 15 searchers on 8 cores of a busy machine, an earlier form of the three cut the plateau's fills from 6,147 to 1,487 bytes per line, and raised the new searchers' share from 63 to 71%, in one run each. **No change has a figure of its own.**
At the full size, in three alternating runs on an idle machine with link-time optimization:

| | 0.5.0 | 44868503 |
|---|--:|--:|
| p99, ms | 305; 260; 189 | 368; 131; 160 |
| p99 of the window from 20 s; the new searchers start at 15 | 792; 675; 710 | 1,239; 1,057; 1,036 |
| From 30 s | 320; 383; 299 | 1,670; 284; 273 |
| From 40 s | 391; 193; 164 | 44; 62; 41 |
| The worst from 50 to 90 s | 415; 153; 62 | 60; 40; 48 |
| From 90 s, in scale-in | 122; 102; 105 | 39; 47; 51 |
| Errors by service: p99 | 4,341; 3,970; 2,640 | 9,066; 6,660; 5,091 |
| An idle searcher, MB | 25.0; 25.8; 26.1 | 27.4; 27.4; 27.4 |

Virtual CPUs waited 407 s for their host in the first run of 0.5.0, 224 s in the last of the other, and under 7 s otherwise. The same 0.5.0 had 122 and 131 ms on another day.
**The plateau meets the 50 ms, and the ramp is still worse than in 0.5.0.** Its 275 moves take 22 s, and its slow searches wait for the store or fetch from it. The first 15 s load under half of the hour.

The model is unchanged within its noise: 4.7 and 5.4 GB on the plateau. The small `tenth` had 19 MB/s of fills there, in one run. Shedding the busiest units first without a disk gave the model 6.7 to 7.4 GB, so that order needs one.

An idle searcher has 2.2 to 2.3 MB of anonymous memory in every build since 0.5.0. The other 23 to 33 MB are pages of the executable, which vary with the build.
With `--sparse` the p99 was 21.0 and 19.7 ms, against 18.8 in one run of 5e830a66. Fills were 990 and 977 bytes per line against 753; most of the difference is from the store, probably for warming segments under 1 MiB.

## Warming and a slow store

In a run of `tenth`, the stores' links were saturated for the first 120 s. In the ramp, warming took 495 of their 966 MB/s, and the store was the longest phase of 30% of the slow searches. Warming paused only for throttling or for its own node's searches.
Its concurrency was meant to give a slow store fewer reads, but 150 searchers with 16 reads each can queue two seconds of them. A node's rate now falls with the sixth power of its warming batches' mean duration above 350 ms, to at most a 32nd.
Halving it for each slow batch was rejected without a run: the store's usual stalls would trigger that.

| `local` at time scale 0.25, alternately; virtual CPUs waited 76 to 429 s in every run | Before | e696d0ea |
|---|--:|--:|
| p99, ms | 832; 273; 361 | 231; 250; 299 |
| Failed searches | 59; 4; 4 | 13; 3; 5 |
| Fills on the plateau, bytes per line | 3,528; 3,321; 2,710 | 2,741; 2,856; 2,655 |

That is no loss, and the gain may be the host's noise. **Its purpose, at `tenth`, was not measured.** A store that is always slow is warmed at about 2 MB/s per core.

**A cold start still fails searches.** In the first minute of `tenth`, searches alone missed 37 GB, and the stores' links carry 60. The 30 GB of warming there are probably the adjacent chunks of searches' own reads, which save requests at the price of bytes.
Not tried: adding none once a cache is full, and letting rounds of a few MB pass larger ones in the queue for pinned memory.

## What failed

- **The first model had too little noise and too small units.** It showed 20 MB/s on the plateau for both planners. On separate machines d7da370a then loaded seven replicas a second, 570 MB/s, and 883 MB/s in scale-in: no better than 0.5.0.
  That run logged no causes. The model with its sizes and stolen CPU explains a quarter of the plateau's bytes. The rest may have been optional replicas, which a cache above 70% dropped and another took.
- **Searches do not read 35 bytes of a row, but 58 to 80** within five minutes of a plateau. So the first searchers cannot hold every searched chunk, and no planner makes scale-in free.
- **Standbys that load** reloaded what their own loads had evicted. Dropping those without room sent 77% of the returning bytes to a searcher that had never held them.
- **Two replicas for every unit from 20 requests a second** doubled the slots of `hot-index`, whose five searchers then answered almost nothing.

Not built: counting a host's stolen CPU when choosing a searcher, and taking it out of the measured costs.
