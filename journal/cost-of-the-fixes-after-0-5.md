# Cost of the fixes after 0.5.0

The fixes of deadlines, senders, redaction, field types and memory show no cost in the main job, within this machine's noise.
Each fix's own cost is in `change-deadlines.md`, `write-outcomes.md`, `row-scan.md`, `one-type-per-field.md`, `esql-per-index-binding.md` and `message-memory.md`.

`dunlin-bench surge --profile local --time-scale 0.25` ran three times on each of 1b746247 and b71deb66, alternately, on one 32-core virtual machine on a shared host.
Each commit used its own `dunlin-bench`. The runs had 252 to 255 M lines and 450 searches a second. Later fixes were not measured.

| Runs 1; 2; 3 | 0.5.0 | With the fixes | Target |
|---|--:|--:|--:|
| Surge: p50, ms | 4.27; 4.02; 6.29 | 4.31; 4.71; 3.90 | 20 |
| Surge: p99, ms | 553; 163; 892 | 180; 284; 146 | 50 |
| Worst window, ms | 6,594; 841; 8,372 | 957; 2,207; 1,016 | 500 |
| Failed searches | 20; 0; 14 | 1; 6; 1, all from empty caches | 0 |
| Wrong answers and lost lines | 0 | 0 | 0 |
| Acknowledgement: p99, ms | 354; 354; 427 | 357; 354; 354 | 400 |
| Searchers' CPU per search, ms | 10.3; 8.26; 11.4 | 8.95; 9.91; 8.50 | |
| Indexers' CPU, cores | 1.41; 1.48; 1.79 | 1.47; 1.55; 1.42 | |
| An indexer's peak memory, MB | 3,022; 2,976; 2,738 | 2,726; 2,995; 2,781 | 2,048 |
| A searcher's peak memory, MB | 3,945; 3,902; 3,896 | 3,922; 3,930; 3,942 | |
| The machine's wait for its host's CPUs, s | 90; 3; 252 | 8; 599; 2 | |

The three worst p99s are those of the runs that waited for the host, so the lower tail with the fixes is no gain.

## Checks on 175b05ea

| Check | Result |
|---|---|
| `dunlin-bench faults --seconds 480 --garbage-timeout-seconds 0`, on 12 cores | 16 faults, 132,304 operations and 28.7 M acknowledged lines. No promise was broken. Garbage was not checked. |
| `dunlin-sim --seed 2500 --count 2500` | No seed failed. |
| `check_upgrade.py` | Correct from 0.1.0 with `--plain-values`, and on d65d58f7 from 0.2.0 to 0.5.0. |
| The fuzzer's `bulk` target, 40 s | It fails on a document with the key `index` after a blank line, which is read as an action. 0.5.0 answers the same. |
