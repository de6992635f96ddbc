# `minimum_should_match` differed without optional clauses

- **Found by** an independent model's test of queries.
- **Symptom.** A `bool` of only `must_not` matched nothing, where OpenSearch ignores the minimum. A text with the operator `AND` ignored it, where OpenSearch matches nothing.
- **Cause.** Lucene drops the minimum when it rewrites a negation, and otherwise counts only optional clauses.
- **Fix.** Both follow Lucene. The second is decided for each field's tokens: an earlier attempt in the parser lost the matches of keyword fields.
- **Cost.** A query that combined `AND` with a positive count no longer matches.
- **Test.** `ignores_the_minimum_of_a_negation` and `applies_the_minimum_to_required_tokens` in `crates/dunlin/tests/api/conversions.rs`.
