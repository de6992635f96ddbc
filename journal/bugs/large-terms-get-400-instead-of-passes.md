# `terms` over millions of keys got 400 on a small searcher

- **Found by** an independent test (`large_terms_get_400_instead_of_passes`).
- **Symptom.** `terms` of size 1 over 4 M distinct ids got 400 from the memory budget of a searcher with 2,048 MB, and an answer from one with 4,096.
- **Cause.** Only the fixed limit of 256 MiB started further passes. On a small node the tenant's share is reached first.
- **Fix.** Either refusal partitions the keys.
- **Cost.** A request that no partition makes fit runs up to four more passes before its 400.
- **Test.** `refusal_of_the_memory_budget_partitions_the_keys`.
