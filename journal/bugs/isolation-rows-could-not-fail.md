# The benchmark's isolation rows could not fail

- **Found by:** an independent model's run of `tenth` on 0.5.0 (`../where-time-goes.md`).
- **Symptom:** the acknowledgement p99 and the indexers' CPU "added by the surge" were -83% and -29%, and met their targets, in a run whose acknowledgements took up to 3.6 s.
- **Cause:** the baseline was the second half of the run's first minute, in which empty caches load the indexers most.
- **Fix:** the baseline is the plateau of another run with `--no-searches`, which must have the same ingest and no failed bulk. Without one the rows are not measured. A new row bounds the p99 of every 10 s window, from the first second on.
  A baseline within the run was rejected: the preload's merges continue before the timeline, and the searchers' loads after it, so either would flatter the result too.
- **Test:** `isolation_is_measured_against_a_run_without_searches_and_not_against_the_cold_start`.
