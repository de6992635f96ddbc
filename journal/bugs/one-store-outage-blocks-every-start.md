# The outage of any one store blocked every start

- **Found by** an independent model's test of the fix for reordered store lists, which had caused it.
- **Symptom.** With 1 of 12 stores down, a restarted coordinator never stood for election, and a new searcher never became ready.
- **Cause.** The check of the list, and the proof of a shared bucket, needed an answer from every store.
- **Fix.** Both need only the store of `meta/`. `GatedBackend` refuses requests to any other until the node has checked it, which a searcher repeats in the background.
- **Failed attempt.** Indexers started during the outage too. One that could not use a store was assigned a shard, which then took no writes for 90 s.
  So an indexer waits for every store, as in 0.3.0.
- **Cost, by design.** With several stores, a start takes one more round trip for a searcher and four for an indexer. A store that hangs delays a start by 3 s in each of two steps.
- **Test.** `tests/reproductions/one_store_outage_blocks_every_start.py` and `searcher_checks_store_after_its_outage.py`.
