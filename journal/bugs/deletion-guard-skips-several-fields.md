# A deletion did not check clauses on patterns or on several fields

- **Found by** an independent model's test of the fixes to deletions.
- **Symptom.** `NOT time.*:>now-30days` deleted every document. Twin, from a model's review: `NOT >now-30days` without a field, which was read as words.
- **Cause.** Only clauses on one named field were checked. In the others, a value that does not fit matched nothing.
- **Fix.** Patterns, lists and default fields are expanded. A range must fit each field, and another negated clause one that exists. `>x` is a comparison also if `x` is a malformed date.
- **Cost.** By design, such a deletion inspects the columns of its patterns first. The kinds of a pattern include those of its declared fields, so a date bound is refused if one of them stores epoch numbers; naming the field avoids that.
- **Test.** `tests/reproductions/deletion_guard_skips_several_fields.py` and `refuses_values_that_do_not_fit` in `crates/dunlin/tests/api/deletions.rs`.
