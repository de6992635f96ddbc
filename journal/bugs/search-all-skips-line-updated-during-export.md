# An export omitted or repeated a rewritten line

Found by an independent model's test of the clients.

- **Symptom:** `dunlin search --all` omitted a document that was rewritten meanwhile, or printed it twice, and exited with 0.
- **Cause:** it paged with `search_after` on the live index. So did `--limit` above 2,000 and `--context`.
- **Fix:** a result that needs several requests reads one point in time, which the command renews each minute and closes at its end.
- **Cost:** by design, such a command repeats its first page and opens a point in time. A killed command holds it for up to 10 minutes, and one suspended for longer fails. `--context` now obeys the filter of an alias in `--index`.
- **Test:** tests/reproductions/search_all_skips_line_updated_during_export.py
