# Preloading a full hour

## Problem

`local` needs 250 M lines before its timeline, in about 5 minutes, and their timestamps must end where the timeline starts. The preload of 0.4.0 took about 260 s for 200 M lines
on six indexers, and left a gap as long as itself. A faster preload is only useful if it leaves the state that an hour of live ingest does.

## Where the last hour ends

The end must be chosen before the first line is rendered. A fixed allowance either wastes time or fails the run. So the data has a constant rate from one hour before a planned
start, and goes on: the preload repeats until it is 4 s behind the clock, and the live shippers take over. A slow preload only adds lines that are over an hour old. The three runs
below had 251.3 to 252.8 M lines instead of 249.6 M.

## Using the whole machine

Only the last option was built. The others were rejected by reading the code, so their figures are arithmetic.

| Option | Effect on the measured state |
|---|---|
| More indexers, which then drain | The cluster gains 8 shards for each and never loses them. The remaining owners' caches are empty, and refill at 6 MB/s per core: 14 minutes for 20 GB. Searchers would read the last hour from the store. |
| Large indexers, restarted with 2 cores | A disk cache does not survive its process, so the same. |
| 2-core indexers with a wider affinity (`--indexer-start-cores 2`) | None, but two build threads each take at most about 400,000 lines/s, so over 310 s. It was not run at full size. |
| Start on 16 cores, then pin to 2 | The caches and the shards stay. The thread pools and the per-core limits stay those of 16 cores. |

The last one favours the engine in one known way: an owner paces what it sends to searchers per core, so its limit is eight times too high. Its CPU is still two cores.

With the `cloud` store, 16 M lines on five busy cores ran at 313,000 lines/s, with 429s because uncommitted writes and bulks in flight filled the tenant's 646 MiB. That bound does not grow with the cores,
so the blob service now runs without latency and is restarted before the timeline. Its gain was not measured by itself. The full runs had no refused bulk.

| dfd576cd, `local`, `--time-scale 0.25`, 32 idle EPYC cores | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Preload, s | 191 | 173 | 171 |
| Whole run, s | 385 | 368 | 368 |
| Least available memory, GB of 128 | 20 | 24 | 24 |
| Bucket at that time, GB | 53 | 52 | 52 |
| Live bytes per line; with garbage | 82.9; 216 | 83.0; 213 | 83.0; 214 |
| Shards of the 1,400 indexes at the end | 1,411 | 1,411 | 1,410 |

## What speed does to the layout

- **Shards.** An index that writes over 8 MiB/s of generated ids to a shard spreads for good. At 20 times the rate, rank 2 would have about six shards instead of one, and a faster engine would be measured on another layout.
  Lines with ids stay on their home shards, so services that the preload writes at over 5,500 lines/s get ids during it. In a sample of 2 M lines, large indexes with ids had 66 to 88 bytes per line.
  The id hashes stay in memory for 15 minutes, so indexers get `--id-memory-mb=1309`, and peaked at 3.7 to 4.2 GB. The 10 or 11 extra shards above were not traced; the plateau's hot services may account for them.
- **Late lines.** Live ingest gives lines that are over a minute late their own segments. In a preload all lines are that late, so the 2% would widen every segment by 10 minutes, and each range's edge would cut ten times as many segments.
  They are sent in bulks of their own, after the others. This follows from the merge policy; the two layouts were not compared.
- **Not matched.** Preloaded segments merge by the rule for late rows, up to 12 MiB, while live ones merge once. Nobody searches during the preload, so no replica or standby exists at the start.
