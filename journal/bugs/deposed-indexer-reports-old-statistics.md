# A deposed indexer answers `_stats` with old counts (open)

- **Found by** the audit's exact model, at the end of a 7 s isolation of the indexer that got the request. The script shows it in 2 of 6 runs, and in 1 of 6 of 0.5.0.
- **Cause,** by reading: the handler of `ShardStatusRequest` checks `is_serving`, but not the ownership lease.
- **No fix was tried.** It was found after the last change of the indexer.
- **Test.** `deposed_indexer_reports_old_statistics.py`, which depends on timing.
