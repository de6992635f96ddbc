# One mapping made every search of the web page fail

- **Found by** an independent model's test of the clients.
- **Symptom.** The default view showed a 400 if any index refused an aggregation on `level` or an open field.
- **Cause.** Those aggregations are a part of the search for the lines.
- **Fix.** After a 400 the page tries each alone, and searches without the refused ones.
- **Cost**, from the design: a few more searches when such a view loads.
- **Test.** `tests/reproductions/web_search_fails_beside_unaggregatable_level.py`.
