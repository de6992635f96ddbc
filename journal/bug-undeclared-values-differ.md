# Some undeclared values and names are read otherwise than by OpenSearch

- **Found by** an independent model's test of queries, and the differential test.
- **Symptom, cause and fix.** These are open. Each option was rejected on paper, and none was built.

| Difference | Obstacle |
|---|---|
| `-ALIAS` excludes the alias's indexes | That is a documented use. Keeping those indexes would make `logs-*,-keep/_delete_by_query` delete from them. |
| A declared field has a `.keyword` | Without it, an existing deletion by `NOT level.keyword:error` would delete every document. The guard for clauses without a word also reads it. |
| Punctuation at the 255th character of a word | Segments store token boundaries. With new ones, a result would depend on a segment's age until all were rewritten. |

- **Test.** `names_and_long_words_differ.py` in `tests/reproductions` is expected to fail.
