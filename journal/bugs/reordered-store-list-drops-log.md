# One start with a reordered `--store` list dropped the log

- **Found by** two independent models' tests, of restores and of the operator's tools.
- **Symptom.** After one indexer had run for 8 s with another order, 0 of 100 acknowledged documents remained, with green health.
- **Cause.** A key's store follows from its position in the list, and nothing recorded the list. The indexer found the heads, listed an empty log, and committed heads without it.
- **Fix.** Each store holds a random id and the ids of all stores in order. Every node, and `dunlin verify`, compares them at start, and a coordinator stands for election only afterwards.
  Before the list of an earlier release's bucket is first recorded, the first key of each prefix in each store must be found through the given order.
- **Cost, by design.** Two reads of each store at a node's start; see `one-store-outage-blocks-every-start.md`. A coordinator's first election starts one round trip later, or five in a new bucket.
- **Not covered.** A bucket of an earlier release that is first opened with only one of its several URLs is recorded as having one store.
- **Test.** `tests/reproductions/reordered_store_list_drops_log.py`; `test_nodes_refuse_another_store_list` in `tests/operations/test_backup.py`.
