# An outdated copy of the leader record's store was accepted

- **Found by** an independent model's test of the store generations.
- **Symptom.** A cluster started on such a copy, without 25 of 26 acknowledged writes. An indexer that was paused while that store was moved claimed the
  old heads, and overwrote committed bundles in the store that had not moved. The error for a damaged generation also named no remedy.
- **Cause.** Any generation above its confirmation was valid, so only the other store could be outdated.
- **Fix.** The generation and its confirmation form one chain, in which each write names its predecessor in the other store. An advance is three writes, after
  which a copy of either store does not match. After an interruption, the record's store waits for a check too. Every error names both objects to delete.
  Their keys include the number of stores, so a move to another number starts a new chain.
- **Failed attempt.** A missing confirmation at first still matched any generation. The race test then showed a store and its copy both advancing.
- **Failed attempt.** The record's store at first waited at most 1 s. With the other store slow, the resumed indexer then lost writes in 4 of 4 runs.
- **Cost,** by design, and only with several stores: three PUTs per advance instead of two, and two round trips before the record's store is used after an interruption.
  An indexer that is interrupted while all other stores are down serves nothing until one answers.
- **Tests.** `outdated_copy_of_leader_record_store_is_accepted.py`, `paused_indexer_overwrites_bundles_after_store_move.py`, `paused_indexer_uses_old_copy_beside_slow_store.py`, and those in `store_generations.rs`.
