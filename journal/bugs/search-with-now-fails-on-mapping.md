# `dunlin search` failed for the word `now` under some mappings

- **Found by** an independent model's test of the fix for [a moving `now`](search-all-moves-now-between-pages.md), which caused it.
- **Symptom.** `field [_dunlin_now] cannot be sorted or aggregated`, if a searched index had `dynamic: false`. A dynamic template for every field also failed the command.
- **Cause.** The command read the server's time from a `date_range` on a field that it assumed to be unmapped.
- **Fix.** It sends that aggregation to `-*`, which selects no index, and only before it opens a point in time.
- **Cost.** One more request, if the query has the word `now` and needs several pages or `--context`.
- **Test.** `tests/reproductions/search_with_now_fails_on_mapping.py`, and `search_with_now_aggregates_on_every_page.py` for several pages and an API key.
