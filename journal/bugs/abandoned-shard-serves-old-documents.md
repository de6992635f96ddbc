# A shard that was given up served its old documents

Found by an independent model's test of the fix for missing heads, before it was released.

- **Symptom:** after the manual's procedure for giving up a shard, a searcher that kept running returned the 100 abandoned documents in place of 100 new ones.
- **Cause:** the new head starts at epoch 1 again, while searchers keep the old history's views. The check for a head that has gone back skipped missing heads.
- **Fix:** a missing head of a shard that the cluster has served counts as a restore, which restarts every node with empty caches.
- **Test:** tests/reproductions/abandoned_shard_serves_old_documents.py
