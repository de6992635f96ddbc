# An invalid date bound deleted every document

- **Found by** an independent model's test of writes, which also saw the negated `term`. The other twins are from a model's review while fixing it.
- **Symptom.** `_delete_by_query` with `created lt "now-30days"` on an undeclared date field deleted everything, with a 200. So did:
  - `must_not` with `term n:"abc"` on undeclared numbers;
  - `q=NOT n:abc` and `q=NOT @timestamp:>now-30days`, on declared fields too, since a query string is lenient by default;
  - `n lt "now-30d"` on epoch seconds, which were read as milliseconds;
  - `n lt "abc"` on numbers, under a template that makes strings keywords.
- **Cause.** A bound that is no date was compared with the words of dates. A value that does not fit matched nothing, which a negation turns into everything.
- **Fix.** In any search, a malformed date is a 400, and a text bound is compared only with strings that are no dates. In a deletion, each range and each negated
  clause on a named field must fit that field's type, or the kinds of its live values if it is undeclared and holds no text (`dunlin-query/src/plan/deletion.rs`).
- **Failed attempt.** Refusing every range with one valid date and one other bound also refused searches that the property tests generate. Only deletions refuse it.
- **Cost**, by design: each page of such a deletion inspects its undeclared fields first, over the whole index for one without text. The results are cached by segment.
- **Test.** `tests/reproductions/invalid_date_bound_deletes_every_document.py`, and `refuses_values_that_do_not_fit` in `crates/dunlin/tests/api/deletions.rs`.
  The property tests' oracle now also leaves dates out of a text range.
