# A log prefix that refused only uploads was never left

- **Found by** an independent model's test of the known limits.
- **Symptom.** An indexer that was killed 20 s after one prefix began to refuse PUTs could not be taken over.
- **Cause.** A stripe was judged by its read probes alone.
- **Fix.** A stripe with four consecutive failures, beside one with four consecutive successes, starts the same replacement as a slow one. After any failure the
  indexer uploads empty slots until both stripes have succeeded, so one write is enough to reveal the fault.
- **Rejected.** Skipping the stripe's slots too: no upload would then show its recovery.
- **Not covered.** A stream that uploads nothing after the fault begins, and a crash before the replacement: see [the open bug](slow-log-prefix-blocks-takeover.md).
- **Test.** `tests/reproductions/prefix_that_refuses_writes_is_kept.py`, and `upload_health.rs` in `dunlin-log`.
