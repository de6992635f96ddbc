# A scroll resolved its `_index` clauses for each page

- **Found by** an independent model's test of the core.
- **Symptom.** With `_index:ALIAS`, a scroll ended after 10 of 50 hits when the alias moved.
- **Cause.** Each page parsed and resolved the query again.
- **Fix.** The scroll's search holds the indexes of its first page.
- **Cost.** Scroll ids have version 3.
- **Test.** `tests/reproductions/scroll_resolves_index_clause_per_page.py`.
