# The word `now` slowed an export

- **Found by** an independent model's test of the fix for [a moving `now`](search-all-moves-now-between-pages.md), which caused it.
- **Symptom.** `dunlin search --all` took 25.1 s instead of 6.8 s on 4 million lines, on a shared machine.
- **Cause.** The aggregation that returns `now` stayed in the request of every page.
- **Fix.** It has [a request of its own](search-with-now-fails-on-mapping.md), which reads no index.
- **Test.** `tests/reproductions/search_with_now_aggregates_on_every_page.py`, which counts aggregations.
