# Usage was not collected on a store that denies deletions

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** After a node stopped, every flush got 503.
- **Cause.** Each round waited for the deletion of that node's final batches, and failed with it.
- **Fix.** The deletion runs in the background. Twins: objects that stay are skipped, so that 256 of them do not hide later ones, and their batch numbers are kept, so that they are not counted again.
- **Test.** `usage_flush_fails_without_delete_permission.py`. No cost.
