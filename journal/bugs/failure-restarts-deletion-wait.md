# A crash restarted the wait for a deletion on an idle shard

- **Found by** an independent model's test of long faults and stored bytes.
- **Symptom.** After one SIGKILL, a deleted index left the bucket after 522 s. The manual allows 385 s.
- **Cause.** An idle shard recorded its served time only when its ownership had doubled in length.
- **Fix.** It commits at the normal interval while an object waits for its deletion or rewrite.
- **Cost,** by design: one PUT of the head per 10 s for that time, which is 6 minutes, or up to 67 for a shared bundle.
- **Tests.** timer scenario `crash-during-deletion-wait`, and `crash_of_an_idle_owner_delays_a_deletion_by_at_most_25_seconds` in `dunlin-indexer`.
