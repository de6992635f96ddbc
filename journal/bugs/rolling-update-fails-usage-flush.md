# A rolling update failed `_usage/flush`

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** A flush that overlapped a drained node's exit got 503 after 8 s, although that node's counts were stored.
- **Cause.** A flush names the members at its start, and a round reported only the nodes that it had pulled from.
- **Fix.** For 60 s, rounds also report the nodes whose final batches the collector has stored. A node without counts uploads an empty list, since the member list does not distinguish a drain from a crash. A node that never passed its store checks does not.
- **Cost.** An idle node's drain takes one upload, one swap of the ledger and one deletion. A flush still fails if the collector changes between storing those batches and answering it.
- **Test.** `rolling_update_fails_usage_flush.py`. `usage_flush_omits_silent_node.py` checks that a silent node still fails a flush.
