# `NOT user:"-"` was reversed by a merge or a concurrent write

- **Found by** the author of [tokenless clauses](../tokenless-clauses.md) (the race), and by an independent model (the deletion).
- **Symptom.** A search returned documents that no state of the index matches. The same `_delete_by_query` deleted nothing before the last row with `user`
  was merged away, and every document after it.
- **Cause.** The pass that decides whether the clause is dropped took a view of its own, and read footers, which include deleted rows.
- **Fix.** The pass runs on the search's snapshot and reads live rows. That alone would delete everything as soon as the last `user` is deleted or expires. Nothing
  tells whether a field without text once had some, so a deletion takes only the rows that match both with and without the clause.
- **Cost**, by design: such a search takes a view of the whole index, and does not run shard by shard. A deletion with `NOT absent:"-"` deletes nothing, although the search finds every document.
- **Test.** `tests/reproductions/tokenless_clause_is_reversed.py`, `reads_tokenless_clauses_narrowly` in `crates/dunlin/tests/api/deletions.rs`, and `field_kinds.rs` beside it.
