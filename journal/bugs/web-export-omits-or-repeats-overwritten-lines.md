# The web page's export and paging omitted or repeated lines

Found by an independent model's test of the web page in Chromium.

- **Symptom:** while a shipper sent 6,000 ids again, an export saved 5,500 or 6,600 lines as complete. "Show more lines" had the same fault.
- **Cause:** both paged on `_doc`, which an overwrite changes, without a point in time.
- **Fix:** `LineReader` reads from one point in time, and fixes a relative time range after its first page. The first "Show more lines" also reads the listed lines again. A warning appears if fewer lines remain than the search counted.
- **Cost (by design, not measured):** two more requests, and a point in time that stays open for up to 10 minutes after a click. Paging fails during a partial outage instead of skipping lines.
- **Tests:** tests/reproductions/web_export_omits_or_repeats_overwritten_lines.py, tests/reproductions/web_paging_omits_or_repeats_overwritten_lines.py, tests/clients/test_web_page.py
