# A large `terms` search caused 429 on an idle cluster

- **Found by** an independent model's test of reads.
- **Symptom.** That search, and its tenant's small ones for 30 s, got "the search must be repeated at low priority".
- **Cause.** That internal signal had the kind `Overloaded`. A replica that searched one shard returned it, and the root took it for a refusal.
- **Fix.** It has a kind of its own, `Preempted`. The root then searches on its own views, and each leaf restarts its part as heavy.
- **Cost.** For those 30 s, the tenant's `terms` searches of several shards make one attempt more.
- **Test.** `tests/reproductions/large_terms_search_causes_429_when_idle.py`.
