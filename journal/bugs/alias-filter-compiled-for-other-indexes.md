# An alias's filter was compiled for the other indexes of the search

- **Found by** an independent model's test of queries.
- **Symptom.** With `status: "failed"` on one index and `status >= 500` on another, every search of the alias got a 400.
- **Cause.** The filters are folded into one union with `_index` clauses, and each index compiled all of it.
- **Fix.** Before a group of indexes is compiled, the optional clauses in filter context whose `_index` filter excludes all of them are removed. That also applies to a user's own union.
- **Failed attempt.** One plan per filter, also without the scoring clauses of other indexes. See `alias-filters-multiply-query-memory.md` and `index-clause-changes-score-statistics.md`.
- **Cost.** By design, one temporary copy of the request for each group that loses a clause.
- **Test.** `tests/reproductions/alias_filter_compiled_for_other_indexes.py`.
