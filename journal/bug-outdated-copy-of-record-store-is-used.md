# An outdated copy of the leader record's store was accepted

- **Found by** an independent model's test of the store generations.
- **Symptom.** A cluster started on such a copy, without 25 of 26 acknowledged writes. An indexer that was paused while that store was moved claimed the
  old heads, and overwrote committed bundles in the store that had not moved. The error for a damaged generation also named no remedy.
- **Cause.** Any generation above its confirmation was valid, so only the other store could be outdated.
- **Fix.** The generation and its confirmation form one chain, in which each write names its predecessor in the other store. An advance is three writes, after
  which a copy of either store does not match. After an interruption, the record's store waits for a check too. Every error names both objects to delete.
  Their keys include the number of stores, so a move to another number starts a new chain.
- **Failed attempt.** A missing confirmation at first still matched any generation. The race test then showed a store and its copy both advancing.
- **Limit.** The record's store waits at most 1 s, or a pause during an outage of the other stores would block the whole indexer. An indexer that
  is not stopped for a move, and gets no answer from any other store, can therefore acknowledge writes into the old copy until one answers.
- **Cost,** by design, and only with several stores: three PUTs per advance instead of two, and two round trips before the record's store is used after an interruption.
- **Tests.** `outdated_copy_of_leader_record_store_is_accepted.py`, `paused_indexer_overwrites_bundles_after_store_move.py`, and those in `store_generations.rs`.
