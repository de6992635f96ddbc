# A sort by `yyyy/MM/dd` dates dropped hits

- **Found by** an independent model's test of queries.
- **Symptom.** Descending `search_after` returned 10 of 100 hits. With one `-` in the row group, the first page was wrong.
- **Cause.** `may_have_dates` knew only dashes, so the scan that narrows candidates compared the entries as strings with a date.
- **Fix.** It calls `starts_like_date`, as the conversion does.
- **Cost**, by design: none.
- **Test.** `tests/reproductions/slash_date_sort_drops_hits.py`, and `crates/dunlin/tests/api/cursors.rs`.
