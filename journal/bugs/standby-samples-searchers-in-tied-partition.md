# A standby with a minority of the searchers replaced a healthy leader

- **Found by** an independent model's test of [an earlier fix](leader-and-one-of-two-indexers-partition.md), which caused it.
- **Symptom.** The standby, one of two indexers and 5 of 12 searchers lost their peers. The standby claimed the record, and the other searchers answered 503 for 51 s.
- **Cause.** The standby counted only the 8 searchers with the lowest node ids, and the leader all of them, so each side found a majority.
- **Fix.** Both count `list_tiebreakers`: every searcher, or only the relays in a tier of 64 or more.
- **Cost.** A standby whose heartbeat is overdue asks up to 64 searchers for a probe, instead of 8.
- **Not shown.** No such partition was run with 64 or more searchers. The side with most relays should then win, even if it has fewer searchers.
- **Test.** `tests/reproductions/standby_samples_searchers_in_tied_partition.py`
