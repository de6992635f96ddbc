# A range on `.keyword` refused text that starts like a date

- **Found by** an independent model's test of the fixes to deletions.
- **Symptom.** The bounds `2026-12-04.log` and `now playing 4` got a 400.
- **Cause.** `a.keyword` is also read as an undeclared path of its own, and that reading refused the bound as a malformed date.
- **Fix.** The second reading is lenient. Where a dynamic template makes strings keywords, only a bound with the full syntax of a date or of date math is a malformed date.
- **Cost.** None by design.
- **Test.** `tests/reproductions/keyword_range_refuses_date_like_text.py`.
