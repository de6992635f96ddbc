# Targets of the surge that could not fail

- **Found by** a model's review of the benchmark.

| Target | Fault | Now |
|---|---|---|
| CPU per search at `tenth` | No verdict | Twice the 5.4 ms of `local` in 0.5.0. It is a constant, since the two runs use different machines. |
| Classes under stalls, sticky clients and the tripled rate | 500 ms, derived from the relaxed overall p99 | 200 ms |
| A slow data prefix | Any number of searches could fail | No panel or alert that was already repeating may fail. A client cannot tell which others need the prefix. |
| The indexers' isolation | Only the plateau counted | The worst of the ramp, the plateau and scale-in |

- **Cost.** None. A `results.json` that embeds an earlier baseline no longer loads.
- **Tests.** Four in `targets_tests.rs`.
