# One placeholder string disabled the check of a deletion's bounds

- **Found by** an independent model's test of the fixes to deletions.
- **Symptom.** With one `""` or `"-"` in a field of dates or numbers, `expires < now-30d` and `NOT seen:>=undefined` deleted every document. Twins, from a model's review: a date bound on quoted numbers, and date math on dates that are compared as text.
- **Cause.** The inspection dropped a field at its first string, and the check then had no kinds for it.
- **Fix.** A deletion keeps the kinds of every checked field, with dates reported also beside other strings. A bound must fit both the numbers and the dates. Negated equalities were [fixed later](negated-word-deletes-numeric-field.md).
- **Cost.** By design, a deletion by a range on an undeclared field reads that field's strings in its time range, once per segment.
- **Test.** `tests/reproductions/deletion_guard_ends_at_one_string.py` and `refuses_values_that_do_not_fit` in `crates/dunlin/tests/api/deletions.rs`. That test expected a deletion by the bound `undefined` on dates beside a word; it now expects a 400, and checks the old result with a search.
