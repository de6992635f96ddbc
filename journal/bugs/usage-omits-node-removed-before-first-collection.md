# Usage omitted a node that was removed before its first collection

- **Found by** an independent model's test of the fix in `usage-omits-node-stopped-after-removal.md`.
- **Symptom.** A searcher joined, acknowledged 100 lines, was partitioned and was removed, all between two collections. After its SIGTERM the lines were missing until a flush.
- **Cause.** The ledger registered only the members at the start of a round. It named no former member, so no round listed `usage/final/`.
- **Fix.** Every indexer tracks up to 64 nodes that topology changes have removed, and the collector registers those too.
- **Rejected.** An unconditional listing: the collector of an idle cluster that no node has left makes no store request.
- **Cost.** One pass over the members on each indexer per topology change.
- **Test.** `tests/reproductions/usage_omits_node_removed_before_first_collection.py`.
