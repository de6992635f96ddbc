# A rolling restart stopped the renewal of a scroll's lease

- **Found by** an independent model's test of reads.
- **Symptom.** With a searcher replaced every 25 s, a scroll got 503 after 20,000 of 40,000 hits, since its objects were deleted.
- **Cause.** Each handover replaced the renewal task on both holders, and the task slept 60 s before its first renewal.
- **Fix.** A holder keeps its task, and the receiver of a handover renews at once. A failed renewal is repeated after 5 s instead of 60 s. If the owner reports that an object is being deleted, the point in time is closed, so it gets 404 instead of an endless 503.
- **Cost**, by design: one renewal for each shard of each copy that is handed over.
- **Test.** `tests/reproductions/rolling_restart_stops_scroll_lease_renewal.py`, and `renews_its_lease_during_frequent_handovers` in `dunlin-searcher`.
