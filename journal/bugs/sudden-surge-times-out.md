# A sudden surge on many indexes ended in timeouts

- **Found by** `dunlin-bench surge --disturbance sudden-surge`.
- **Symptom.** At 2.3 times the capacity of two searchers, 36,670 searches timed out and 25,393 got 429, after up to 10 s. The signal asked for 4 or 5 of 7 or 8 searchers.
- **Cause.** Each searcher kept about 370 searches in progress: every index is a tenant without API keys, and each had 16 reserved. They waited in the runtime's queue, where they counted as blocked.
  They and the refusals filled the client's 512 connections, so the excess queued in the client, unseen. Also, tenants that kept arriving idle starved those that had been charged once.
- **Fix.** [A limit that follows the measured delay](../quick-refusals.md), with no reserve per tenant. The scheduler's virtual time advances with the service.
- **Cost.** A refusal takes CPU time, so the searchers answered 1,100 searches a second instead of 1,350, many of which had come too late.
- **Tests.** `overload_by_many_tenants_has_a_short_queue_and_ends_with_the_load`, `overload_that_fills_a_pool_of_connections_is_refused_as_soon_as_a_growing_one`,
  `periodic_bursts_are_admitted_whole_soon_after_an_overload`.
