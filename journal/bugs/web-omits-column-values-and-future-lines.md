# The page omits values inside arrays, and lines with a future time

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** A column inside an array of objects was empty. The live tail omitted a line that was stamped 60 s ahead.
- **Cause.** Flattening stopped at an array. The tail's range ends at `now`.
- **Fix.** Columns, levels and messages are also read inside arrays. Each poll lists the newest 20 later lines apart, with their number.
- **Rejected.** With no end to the range, 100 lines from a fast clock would hide every current line, and one from the year 2200 would overflow the histogram.
- **Regression.** An independent test found that a second search in each poll took the lines that arrived after the first one for future lines, and exceeded a key's 2 searches a second, which cleared the page. It also ignored a partial result. Now one search has no end to its range, a `post_filter` and a `filter` aggregation select the current lines, and `top_hits` lists the others.
- **Cost.** A poll's search of 2 million lines took 12 ms instead of 11, and 2-7 ms instead of 1-2 when repeated (one run on a busy machine).
- **Test.** `test_shows_values_inside_arrays_and_future_lines`, `test_tail_polls_with_one_search_and_reports_no_current_line_as_future`.
