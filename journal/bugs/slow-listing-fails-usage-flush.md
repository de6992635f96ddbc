# A slow listing failed a usage flush and delayed final counts

- **Found by** an independent model's test of the fixes for usage. No release has it.
- **Symptom.** With listings of 2.8 s, a flush that arrived early in a collection got 503. With 4.5 s, a partitioned node that stopped was not counted until the latency ended. No count was lost.
- **Cause.** A round awaited its listing of `usage/final/` for 4 s, also if a flush was queued, and then cancelled it.
- **Fix.** Each flush, and a loop every 5 s, lists outside the rounds, and requests a round for any unread objects. Only the store's timeout ends the loop's listing.
- **Rejected.** One pending listing across rounds: a flush cannot use a listing that began before it, so overlapping flushes would still wait for each other.
- **Failed attempt.** The first fix sent one LIST per flush. In an independent model's test with 40 flushing clients and 20 reads a second, about 25 flushes got 503, and writes got 429.
  Flushes now share the next listing that has not started, and listings start 250 ms apart.
- **Cost.** A flush waits up to 250 ms for its listing, and flushes send up to 4 LISTs a second. A round after a topology change lists in addition to them.
- **Tests.** `slow_listing.rs` in `dunlin-usage`, `slow_listing_fails_queued_usage_flush.py` and `slow_listing_omits_final_usage.py`.
