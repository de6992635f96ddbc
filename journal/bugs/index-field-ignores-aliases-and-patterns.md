# A query on `_index` ignored aliases and patterns

- **Found by** an independent model's test of queries.
- **Symptom.** `term` with an alias, and `terms` or `match` with a pattern, matched nothing. Under `must_not`, `_delete_by_query` emptied the index that it should have kept.
- **Cause.** Only `term` read `*` as a wildcard, and a plan knew only the index's own name.
- **Fix.** Every equality reads patterns. The receiving node resolves the values of each such clause at the catalog, also for `prefix` and `wildcard`, and sends the
  indexes that aliases add. A deletion resolves them once for all its pages. An API key's patterns reach only its own aliases.
- **Cost**, by design: up to two catalog look-ups for each clause on `_index`, unless it names cached indexes.
- **Not changed.** An alias's own filter can use patterns on `_index`, but not other aliases.
- **Test.** `tests/reproductions/index_field_ignores_aliases_and_patterns.py`, and `excludes_indexes_by_alias_and_pattern` in `crates/dunlin/tests/api/deletions.rs`.
