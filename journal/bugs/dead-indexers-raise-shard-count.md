# Dead indexers raised the shard count

- **Found by** an independent model's test of coordination.
- **Symptom.** After every worker was killed, three new indexers got 40 shards in place of 24.
- **Cause.** A leader that hears from no worker removes nobody, and the count included those members.
- **Fix.** It includes only indexers that have sent this leader a heartbeat within their timeout.
- **Test.** `tests/reproductions/dead_indexers_raise_shard_count.py`
