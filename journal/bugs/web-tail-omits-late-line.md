# The web page's live tail lost lines without a mark

Found by an independent model's test of the web page in Chromium.

- **Symptom:** a line that arrived after 100 newer ones never appeared, and lines that a partial result lacked stayed gone. A poll in flight changed a paused view.
- **Cause:** a poll fetched only the 100 newest lines, and any shorter page replaced the list.
- **Fix:** each poll also counts the matches in the listed time ranges. If a count differs, it fetches the newest 1,000 lines. A partial result only adds lines, and a paused view ignores a poll. A model's review found two twins, which the count also fixes: a deleted line stayed listed, and a line that was overwritten with a new time was listed twice.
- **Cost (by design, not measured):** one `filter` aggregation for each range, and a second search in each poll that finds a difference.
- **Limits:** the count omits the oldest millisecond above a gap mark or above "Show more lines". A late line and a deletion in one range within one poll cancel out. So does an overwrite below the 100 newest lines, whose earlier text stays listed: a first version of the test showed this. [A later fix](web-tail-keeps-replaced-line.md) replaced the counts.
- **Tests:** tests/reproductions/web_tail_omits_late_line.py, tests/reproductions/web_tail_loses_lines_after_partial_result.py, tests/reproductions/web_paused_tail_inserts_lines.py, tests/clients/test_web_page.py
