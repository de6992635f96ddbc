# Priorities between uploads

## Problem

On a narrow store, commits and merges compete with the log, and only the log acknowledges writes. Probes, view checks and heartbeats share no queue with uploads in a node: each store request has its own
HTTP connection, and probes bypass the read budget.

## Design and result

While the log is congested, a node runs at most two commit uploads, and a part of a merge waits up to 10 s for them. Head swaps are not limited.

Simulated time, the command of `slow-prefixes.md` with `--disturbance narrow-store`:

| Run | Failed bulks without it | With it |
|---|--:|--:|
| Seed 0, before the last two changes of `store-retry-budget.md` | 1,533 | 1,548 |
| Seed 0 | 1,338 | 1,390 |
| Seed 1 | 1,223 | 1,191 |
| 2 indexers and 6,000 lines/s, before the last of those changes | 743 | 749 |
| With writes refused early, seed 0 | 930 | 551 |
| The same at 10,000 lines/s | 759 | 653 |

## Decision

In the first four runs it gained nothing, and we nearly took it out. The likely reason is that the log alone then sent more than the narrow store took. Once admission refused writes early, it gained, and it stays.
Failed bulks include refusals. Goodput was not measured. These runs have no streaming merge, so the rule for merges was not measured either.
