# An aggregation ignored its timeout and blocked the I/O thread

- **Found by** an independent model's test of limits. Unchecked merging and finalizing was known before.
- **Symptom.** Nested histograms on one document of 500,000 numbers had no answer in 30 s with `timeout=1s`, and no other search was served.
- **Cause.** The limits were checked only at column reads. The cost estimate counts rows, so the one-row segment ran on the I/O thread.
- **Fix.** Collectors, phrases, converted values, merges, finalization and pipelines count their work, and the step checks its limits by that count. A segment that runs on the
  I/O thread for 20 ms starts again on the pool. A search that compiles, merges or finalizes there for 100 ms starts again as a heavy one. A partial search still merges and finalizes after its deadline.
- **Cost.** The work before such a restart is lost. Freeing buckets has no check: the memory must be returned in any case, and the response does not wait for it.
- **Second fix.** A segment's keys, as of `multi_terms`, were ranked in one sort. It is now split at medians, with a check between the parts (`sort_ends_soon_after_its_cancellation`).
  One run of `measure_cancellation.py multi-terms` showed no clear gain: at most 90 ms before and 80 after. A whole search of 500,000 keys took 990 and 964 ms.
- **Tests.** `tests/reproductions/aggregation_ignores_timeout.py`: a 503 after 1.0 s. `merging_and_finalizing_stop_when_cancelled`.
