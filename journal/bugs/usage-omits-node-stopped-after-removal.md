# Usage omitted a node that stopped after its removal

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** A partitioned node was removed from the cluster, got SIGTERM and uploaded its final batches. A flush answered 200, and the tables had none of those lines.
- **Cause.** The collector listed `usage/final/` only after a topology change, which here preceded the upload.
- **Fix.** Each flush lists it. So does every round if the ledger names a node that is no member, with a timeout of 2 s and without failing the round. The ledger records each member, with batch number 0 if it has delivered nothing, so a later collector knows of it too. A failed listing keeps the loaded ledger, which answers tables in a store outage.
- **Rejected.** Listing only for a flush leaves tables and quotas wrong. Listing for a fixed time after a removal misses a longer partition.
- **Cost.** One LIST every 5 s per cluster once any node has left, and one swap of the ledger per round in which a node joins. A flush takes one more store request, and an idle cluster's flush now fails in a store outage.
- **Test.** `collects_final_batches_that_a_node_uploads_after_its_removal` and `failed_listing_of_final_batches_fails_a_flush_but_no_table` in `dunlin-usage`.
