# A resumed indexer wrote to the old copies of two moved stores

- **Found by** an independent model's reading of the store generations, and reproduced in 2 of 2 runs.
- **Symptom.** Two of three stores were moved while an indexer was paused, and the third was slow when it resumed. It acknowledged writes that the cluster never had.
- **Cause.** The two old copies match each other, and one passed check restored the access to both.
- **Fix.** After a pause, no store is used until every store that was reachable before it has passed its check.
- **Limit.** If all of those were moved, nothing in them shows it.
- **Cost,** by design: with three or more stores, an indexer serves nothing while a store is down that failed during its pause, or up to 10 s before.
- **Test.** `paused_indexer_uses_two_old_copies.py`.
