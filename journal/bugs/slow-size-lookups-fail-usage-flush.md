# Slow size look-ups failed every `_usage/flush`

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With 30,000 indexes and 750 writing keys, each with a storage quota on 40 patterns `logs-*-TENANT.SERVICE`, every flush got 503.
- **Cause.** Each round waited 4 s for the look-ups, which is also the timeout of a flush's attempt.
- **Fix.** The measurement runs in its own task. While a flush is pending, a round waits 250 ms for it, and a later round stores its sizes.
- **Rejected.** Skipping the measurement in a flush's round lets frequent flushes disable storage quotas. A longer timeout makes a flush take two rounds of 4 s.
- **Cost.** A flush can delay the sizes of a slow measurement by one round.
- **Test.** `flushes_and_slow_size_lookups_both_complete` in `dunlin-usage`.
