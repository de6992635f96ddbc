# Concurrent alias swaps left the alias on two indexes

- **Found by** an independent model's test of the core.
- **Symptom.** Two requests with `remove logs-*` and `add` both got 200, and every write through the alias then got 400.
- **Cause.** The wildcard was resolved before the transaction, so it lacked the other client's new index.
- **Fix.** The transaction also applies a removal to the present matches of its authorized wildcard, within the caller's scope.
- **Cost**, from the design: that resolution, within [a work budget](large-alias-removal-keeps-old-matches.md).
- **Test.** `concurrent_alias_swaps_leave_two_indexes.py`.
