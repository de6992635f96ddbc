# One tenant's openings of points in time got another's searches refused

- **Found by** `test_concurrent_limits.py`. In its `point_in_time` case the other tenant got 429 in 3 of 12 runs on a busy machine, with none of its own searches in progress. This probably failed CI.
- **Cause.** The scheduler admitted each opening under its random number instead of its tenant, as since 0.1.0. With 200 of them in progress it counted 200 tenants, so none had under half of the mean.
  The same let one tenant take every place of `max_admitted_searches`. Scrolls, deletions by query and streamed responses open points in time too.
- **Wrong guess.** It first looked like the starvation of [the same test's 503s](operations-tests-fail-under-load.md), since the assertion printed only statuses. It now prints the errors.
- **Fix.** `compute_tenant` serves searches and openings. No other caller of the scheduler passes anything else.
- **Cost.** In an overload, a tenant's openings are refused like its searches.
- **Result.** No failure in 18 runs of the same sequence, nor in 16 of the whole file.
- **Test.** `openings_of_one_tenant_leave_room_for_the_searches_of_another`.
