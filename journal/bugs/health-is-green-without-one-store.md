# Health stayed green in an outage of one of several stores

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** Over half of the searches got 503.
- **Cause.** A node reports a silent store only if another indexer reads it, so that a common outage moves no work. Health had no other input.
- **Fix.** A node counts no shard as active while a store answers neither it nor its witness.
- **Cost.** None. An idle node notices the outage only at its next probe, after about 10 s in a small cluster.
- **Test.** `tests/reproductions/health_is_green_without_one_store.py`
