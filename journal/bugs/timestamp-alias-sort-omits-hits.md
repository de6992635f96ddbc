# A sort by an aliased `@timestamp` omitted hits

- **Found by** the control of the reproduction for an independent model's test of the clients.
- **Symptom.** With `@timestamp` as a field alias, the first page had the wrong hits, and `search_after` ended early.
- **Cause.** The name of the sort key enabled the pruning by row time, which is then the arrival time.
- **Fix.** An index is pruned by time only if the key resolves to its time column. The bound from another index's hit is that hit's sort value.
- **Cost**, from the design: such a sort reads the target's column, as a sort by the target's name does.
- **Test.** `tests/reproductions/timestamp_alias_sort_omits_hits.py`.
