# `dunlin search` omitted lines of a partial page

Found by an independent model's test of 0.5.0 (`search_ignores_partial_later_pages`).

- **Symptom:** with a key that allows stale results, 875 of 8,000 lines were missing, with no warning and status 0.
- **Cause:** the key made later pages partial, and the cursor moved past what they lacked. `dunlin tail` and the web page's paging had the same mistake.
- **Fix:** a reader with a cursor refuses stale results, and so repeats the page.
- **Test:** `tests/reproductions/search_ignores_partial_later_pages.py`, for `dunlin search` only.
