# A range bound such as `2026-1-5` matched no date

- **Found by** an independent model's test of operator procedures.
- **Symptom.** On an undeclared field of dates, both `gte` and `lt` got 200 and no documents. A declared field gets 400.
- **Cause.** Only a bound with a two-digit month and day counted as a malformed date. Any other was text, and a text range skips dates.
- **Fix.** On a named field, a valid year, month and day without leading zeros, with at most a time after them, is a 400 too. A dynamic template's format still reads such a bound.
- **Cost.** Like `2020-02-30`, the bound is also refused for an undeclared field of other strings, which needs `.keyword` now. A stored alias filter with it needs the zeros.
- **Limit.** Through a field pattern the bound is still text.
- **Failed attempts.** None.
- **Test.** `unpadded_date_bound_matches_nothing.py`.
