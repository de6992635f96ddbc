# The page omits values inside arrays, and lines with a future time

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** A column inside an array of objects was empty. The live tail omitted a line that was stamped 60 s ahead.
- **Cause.** Flattening stopped at an array. The tail's range ends at `now`.
- **Fix.** Columns, levels and messages are also read inside arrays. Each poll lists the newest 20 later lines apart, with their number.
- **Rejected.** With no end to the range, 100 lines from a fast clock would hide every current line, and one from the year 2200 would overflow the histogram.
- **Cost.** One more search for each poll.
- **Test.** `test_shows_values_inside_arrays_and_future_lines`.
