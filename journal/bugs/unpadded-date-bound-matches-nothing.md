# A range bound such as `2026-1-5` matches no date (open)

- **Found by** an independent model's test of operator procedures.
- **Symptom.** On an undeclared field of dates, both `gte` and `lt` get 200 and no documents. A declared field gets 400.
- **Cause.** Only a bound with a two-digit month and day counts as a malformed date. Any other is text, and a text range skips dates.
- **Failed attempt.** Refusing such a bound on every undeclared field was reverted. In an independent model's test, a valid range on a declared field got 400 beside an index
  without that field, and a lenient range on strings lost its hits (`unpadded_bound_fails_on_index_without_field.py`).
- **Test.** `unpadded_date_bound_matches_nothing.py`, expected to fail.
