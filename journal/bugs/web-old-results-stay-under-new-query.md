# The web page showed old results as new, and unknown counts as 0

Found by an independent model's test of the web page in Chromium.

- **Symptom:** old lines stayed under a pending query. Paused indexers gave "Lines 0", and a `text` level "0 errors". A breakdown omitted values over `ignore_above`, and a hint denied a new field.
- **Cause:** results were only dimmed, missing values were summed as 0, and the list of fields was cached for 30 s.
- **Fix:** a search clears the results, and a stalled tail warns after 5 s. An unknown total says so, an unknown error count is omitted, and a breakdown counts the lines with no indexed value. A query with an unknown field fetches the fields again.
- **Cost (by design, not measured):** one `missing` aggregation for each open field, and one `_field_caps` request for each search with an unknown field.
- **Tests:** tests/reproductions/web_old_results_stay_under_new_query.py, tests/reproductions/web_cluster_view_shows_unknown_total_as_zero.py, tests/reproductions/web_histogram_counts_no_errors_for_text_level.py, tests/reproductions/web_breakdown_omits_values_over_ignore_above.py, tests/reproductions/web_hint_denies_new_field.py
