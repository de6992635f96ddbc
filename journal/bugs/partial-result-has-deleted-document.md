# Partial results on the old side of a partition had deleted documents

- **Found by** independent models' tests of recorded histories and of coordination. One variant was a known issue.
- **Symptom.** The leader, an indexer and a searcher lost the store and the other nodes. 8 s after the new side had acknowledged a delete, their labelled results still had the document.
- **Cause.** An owner without its lease gave an [unconfirmed view](../unconfirmed-views.md) while its leader heard from all its indexers. From inside, that partition equals a store outage.
- **Fix.** Unconfirmed views are removed. A shard without a confirmed view contributes nothing, to a point in time too, whose index may have been deleted.
- **Rejected.** Requiring a renewal of the record after each removal of an indexer fixes only the variant in which the new side has an old indexer.
- **Cost.** From 1.8 s into an outage of the whole store, a partial search returns no hit. It returned the cached ones.
- **Tests.** `partial_result_has_deleted_document.py` and `minority_leader_serves_deleted_documents.py` in `tests/reproductions`.
- **Changed tests.** `partial_results.rs`, one test in the searcher's `consistency.rs` and `point_in_time_ignores_partial_results_in_outage.py` expected hits of an unconfirmed view, and now expect none.
  `partial_search_reports_a_shard_that_cannot_confirm_its_index` and the removed rule `successor-check` tested only that feature, and were deleted.
