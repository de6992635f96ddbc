# A conditional delete restored a document that 0.1.0 had overwritten

Found by an independent model's test of the fixes of the write path.

- **Symptom:** after an upgrade, a get, a delete with its `if_seq_no` and another get returned the overwritten document.
- **Cause:** a conditional delete [removed only the row that it named](delete-by-query-deletes-unmatched-duplicate.md), and 0.1.0 [stored some overwrites as a second row](upgrade-reverses-overwrite.md).
- **Fix:** a client's delete that names a current row up to `pre_upgrade_epoch` also removes the older rows. `_delete_by_query` sends its own condition, `SearchHit`, which removes one row.
- **Rejected:** the same rule for `_delete_by_query`. The older row may be another document from a duplicate `create`, which the query does not match.
- **Cost:** after a `_delete_by_query` that matches only the overwrite, a get returns the older row, as searches already did.
- **Test:** `conditional_delete_restores_overwritten_document.py`. `test_deletion_by_query_keeps_unmatched_rows_of_an_earlier_release` guards against the rejected rule.
