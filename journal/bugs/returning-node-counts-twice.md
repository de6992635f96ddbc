# A node that returned after two days was counted twice

- **Found by** an independent model's test of the known limits.
- **Symptom.** 102 stored lines counted as 202.
- **Cause.** The ledger forgot the node's last batch number after two days, and the node sent that batch again.
- **Fix.** The ledger also keeps the numbers of the latest 16,384 nodes, and of every node whose final batches are still in the bucket.
- **Rejected.** A node that discards an old batch loses it if it was never stored.
- **Cost**, from the design: up to about 250 KB more in the ledger.
- **Test.** `returning_node_counts_twice.py`.
