# A redaction that ends with `$` skipped CRLF text

Found by an independent model's test of 0.5.0 (`gsub_end_anchor_ignores_carriage_return`).

- **Symptom:** `(?m)^Authorization: .*$` left the header of an HTTP dump. `gsub_misses_secret_before_carriage_return` shows the same.
- **Cause:** `.` stopped at Java's five line terminators, but `^` and `$` knew only LF.
- **Fix:** anchors follow the dialect and its flags. See `../regex-engine.md`.
- **Test:** `patterns_have_the_meaning_of_their_dialect`, and `tests/compat/pipelines/test_patterns.py`.
