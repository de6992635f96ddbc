# A template's keyword beside numbers repeated pages

- **Found by** an independent model's test of queries.
- **Symptom.** With a date template before a catch-all keyword template in one of two indexes, `search_after` never ended or dropped hits.
- **Cause.** Only a declared keyword counted as one, so the other index read the cursor `"200"` as a number.
- **Fix.** Every field that reads numbers as text counts. A first attempt had no effect, because the root resolved the field without its options.
- **Cost.** None.
- **Test.** `tests/reproductions/template_keyword_cursor_repeats_pages.py`, and the seeds from 24 on in `crates/dunlin/tests/api/cursors.rs`.
