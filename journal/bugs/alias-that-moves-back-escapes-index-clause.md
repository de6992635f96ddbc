# An alias that moves twice during a request can escape a clause on `_index` (open)

- **Found by** CI, once. While the alias `active` moved between two indexes without a pause, `/active/_count` with `must_not` on `_index: active` counted 3 documents instead of 0. It did not recur in 72 runs of that test.
- **Cause,** by reading: `resolve_target` reads the clause, the target and the clause again, and accepts equal names. If the alias moves away and back between those reads, the target is the other index.
  `_delete_by_query` resolves its target in the same way, so it could delete documents that the clause excludes.
- **No fix was tried.** One confirmed read of the catalog for the target and all clauses would remove the race. Comparing versions would too, but gives 503 while an alias keeps moving.
- **Test.** `resolves_an_alias_that_moves_back_and_forth` is unchanged, and CI omits it since its outcome depends on timing. So CI no longer checks the repeated resolution, which handles a single move.
