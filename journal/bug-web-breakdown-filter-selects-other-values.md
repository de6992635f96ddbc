# A filter from the web page's field list selects other values (open)

- **Found by** an independent model's test of the clients. 0.3.0 has it too.
- **Symptom.** `+` on `"-"` in a numeric field lists no lines, and `−` excludes none. On an undeclared date without a fraction, they select or exclude the whole second or day. No notice appears. The page's requests also match other counts than the list shows for `date_nanos` and `epoch_second`.
- **Cause.** `createBreakdown` in `crates/dunlin-api/web/fields.js` calls `addFilter`, a `match_phrase` on the bare field. Only an expanded line's buttons use `addMatchingFilter` in `lines.js`.
- **Attempts.** None. A fix could share `addMatchingFilter` with the field list.
- **Test.** `tests/reproductions/web_breakdown_filter_selects_other_values.py`, an expected failure.
