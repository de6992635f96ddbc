# Three cut-off searchers cost a healthy indexer its shards

Found by an independent model's test of the fixes of failed links. A fix had caused it.

- **Symptom:** three of eight searchers lost both indexers. They were cut off, and so was one indexer.
- **Cause:** the end with the most failed links is cut off first. The indexer's verdict stayed after the searchers' verdicts had closed all its links.
- **Fix:** a verdict is dropped if every failed link of its member ends at a member that is cut off.
- **Rejected:** ranking by the fraction of failed links. Only used links are reported, so a few indexers would then cost many searchers their work.
- **Test:** tests/reproductions/cut_off_searchers_cut_off_healthy_indexer.py
