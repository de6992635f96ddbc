# A usage flush abandoned its attempt after half of its timeout

- **Found by** CI on a loaded machine: one flush of `slow_store_fails_usage_flush.py` got 503. Six repetitions passed, so the trigger of that failure is inferred.
- **Cause.** Each attempt had 4 s of the flush's 8 s, and a second one waits for a new round. A flush that needed over 4 s twice failed, as when a topology change adds a listing to a slow round.
- **Fix.** An attempt ends only with an error, the flush's timeout, or a change of the collector.
- **Cost.** None measured. A paused collector is now left when its successor is known, instead of after 4 s.
- **Test.** `flush_may_use_its_whole_timeout` in `dunlin-usage`.
