# `status:404 AND user:"-"` deleted every 404

- **Found by** a model's review while fixing the reversal of such clauses.
- **Symptom.** On a text field the clause is dropped, as in Elasticsearch, so the deletion took documents of every user. `NOT user:"-"` beside another clause, and `must_not` of a `match`, took those of the user `-`.
- **Cause.** A deletion read a clause without a token as the search does.
- **Fix.** A row must also match the reading in which the clause compares whole values (`add_keyword_fields` in `dunlin-query/src/plan/deletion.rs`).
- **Cost.** By design, such a deletion evaluates its query twice.
- **Test.** `reads_tokenless_clauses_narrowly` in `crates/dunlin/tests/api/deletions.rs`.
