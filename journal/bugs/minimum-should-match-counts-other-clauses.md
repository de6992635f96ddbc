# `minimum_should_match` counted other clauses than OpenSearch does

- **Found by** an independent test (`cross_fields_miscounts_minimum_should_match`, `query_string_miscounts_minimum_should_match`).
- **Symptom.** With `100%`, `cross_fields` missed a line with one word in each field, and `timeout payment-api` found `timeout search-api`.
- **Cause.** Only the operator `and` counted across fields. The parser made each term a clause if `fields` had one name, but Lucene counts tokens, and only where the mapping
  yields one list of them: one text field, also by `index.query.default_field`, or `cross_fields` over text. A keyword, a phrase and a boosted field stay one clause.
- **Fix.** Adjacent terms stay whole until the mapping is known (`request/clause_list.rs`). `Operator::OrAcrossFields` counts tokens in all fields.
- **Result.** Of 4,000 random queries on three mappings, 610 differed from OpenSearch 3.5 before, and none after. A first version split a boosted field under `cross_fields`, and 22 differed.
- **Cost.** Each token of such a query counts against the limit of clauses.
- **Test.** `minimum_should_match_counts_tokens`.
