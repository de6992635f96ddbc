# A clause on `_index` changed BM25 statistics

- **Found by** an independent model's test of unreleased changes.
- **Symptom.** In a `should` clause that is limited to one index, a common word scored as a rare one.
- **Cause.** The clause was removed from the plans of the other indexes. Their documents still counted, but their term frequencies did not.
- **Fix.** Such clauses are removed only below a `filter`.
- **Cost.** By design, and as in 0.3.0, a scoring clause must fit the mapping of every searched index.
- **Test.** `tests/reproductions/index_clause_changes_score_statistics.py`.
