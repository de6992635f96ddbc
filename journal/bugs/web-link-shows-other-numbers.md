# A copied link shows other numbers

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** A link's range ended at the click, and `NOW()` was the time of opening it. Over plain HTTP from another host, nothing was copied.
- **Cause.** Only a complete, non-empty result of the log view kept its times, and the URL had no `now`. `navigator.clipboard` exists only in a secure context.
- **Fix.** Patterns and ES|QL first get their bounds and `now` from a search of no index, since the browser's clock may be wrong. `_query` takes `now`, as `query_string` does, and the link has it if a query has that word. Without `navigator.clipboard` the page uses `execCommand`.
- **Rejected.** Replacing `NOW()` in the text misses `now` in `QSTR` and `KQL`, and alters the user's query.
- **Variant.** An independent test found that a click on the histogram dropped `now`. It keeps it: `test_histogram_bar_keeps_now_of_the_query`.
- **Cost.** One more request for each of those views, which counts towards `searches_per_second`. A line that arrives late within the range still changes a link's numbers.
- **Test.** `test_copied_link_reproduces_the_shown_result`, `test_copies_the_link_over_plain_http`.
