# The web page sent another request than the user meant

Found by an independent model's test of the web page in Chromium.

- **Symptom:** the index `.` searched every index. A date filter matched a whole second or day, and a click on the first bar more lines than it counted. A query lost a clause without a hint. "Zoom out" failed with a fast clock, and a non-Latin key hid the sign-in form.
- **Cause:** the browser normalizes dot segments, the server rounds a short date, the selection exceeded the range, Lucene's rules drop such clauses, the page trusted the browser's clock, and a header cannot hold every character.
- **Fix:** `.`, `..` and a non-ASCII key are errors. A date filter takes the indexed value, and a selection stays within the range. Two hints explain the queries. The time comes from the `Date` header if the clocks differ by 3 s or more.
- **Cost (by design, not measured):** one aggregation when a filter is added from a line.
- **Tests:** tests/reproductions/web_dot_index_searches_every_index.py, tests/reproductions/web_date_filter_matches_other_values.py, tests/reproductions/web_first_bar_selects_more_lines_than_it_counts.py, tests/reproductions/web_query_ignores_clause_without_hint.py, tests/reproductions/web_zoom_out_fails_with_fast_clock.py, tests/reproductions/web_sign_in_form_disappears_after_non_latin_key.py
