# A slow listing fails a usage flush and delays final counts (open)

- **Found by** an independent model's test of the fixes for usage. No release has it.
- **Symptom.** With listings of 2.8 s, a flush that arrives early in a collection gets 503. With 4.5 s, a partitioned node that stops is not counted until the latency ends. No count is lost.
- **Cause.** `run_round` awaits its listing of `usage/final/` for `CONCURRENT_LISTING_TIMEOUT`, also if a flush is queued, and then cancels it.
- **No fix was tried.** The listing stays, since without it a flush succeeded with a node's lines missing.
- **Left to try.** Keep a pending listing across rounds.
- **Tests.** `slow_listing_fails_queued_usage_flush.py` and `slow_listing_omits_final_usage.py`, expected to fail.
