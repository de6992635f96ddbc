# The web page's export omitted matches of a mixed field

- **Found by** an independent model's test of the clients.
- **Symptom.** The page counted 150 lines, and exported 0.
- **Cause.** To fix `now`, the page narrowed the range to that of the matches, which changed whether a field is mixed.
- **Fix.** A `date_range` aggregation returns the bounds that the server used, and later requests repeat them.
- **Test.** `tests/reproductions/web_export_narrows_range_and_omits_matches.py`.
