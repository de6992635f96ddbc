# Running CI's stages side by side

## Problem

`.ci/run` took 2,047 to 2,285 s on 32 cores. Its stages ran in turn, although most wait for timers. Two runners of reproductions assigned the same "exclusive" cores,
and 20 scripts passed on either outcome.

## Design

| Phase | Stages | Seconds, in three runs beside other builds |
|---|---|--:|
| 1 | Tools, the release build, the test build and clippy | 252; 360; 170 |
| 2 | Scripts with latency limits, alone | 47; 49; 60 |
| 3 | All other tests and linters | 775; 774; 774 |
| Total | | 1,074; 1,183; 1,004 |

Only the first run had no build cache. Phase 3 does not depend on the load: 16 jobs share scripts that declare 10,900 s. `tests/operations` is nearly as long, at 700 to 750 s,
so more jobs alone would gain nothing. The changes were not timed one by one.

- **Five scripts became `timer_scenarios`,** 3,420 s in all. The longest took 1,020 s, which alone would have outlasted phase 3. Each scenario takes under a second, and `remove_safety_rules.py` shows that it fails without its fix.
  They have no background workload, since several of those bugs appear only on a shard that does not commit.
- **Scripts whose outcome depends on timing** run only by name or with `--control`. The cost is that CI no longer notices if one of them stops working.
- **No retries.** One script failed once, and then in 1 of 10 runs of 0.4.0. That was [a real delay](bugs/stream-moves-between-refusing-stores.md).

## What failed

- The first rolling-restart scenario passed without the renewal after a handover. With three searchers and a restart every 30 s, a holder lives long enough for its own renewal. It now also restarts every 15 s.
- A model that wrote neither compared the scenarios with their scripts, and found two weaker. One lacked the writes to another index, and got a variant. The other has no scroll, so `new_scroll_reads_deleted_objects` stays.
- `python3 -m pip` installed outside the virtual environment, since bash had cached the path of the `python3` that created it.
