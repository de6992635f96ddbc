# Patterns had another meaning than in Java

Found by an independent model's test of 0.5.0 (`gsub_misreads_java_escapes`).

- **Symptom:** `\h`, `\H`, `\v` and `(?U)` redacted nothing or a part (also `gsub_misreads_java_escape`).
- **Cause:** the parser was that of `fancy-regex`, which has other meanings for them.
- **Fix:** a parser for Java's and Oniguruma's syntax, which refuses what it does not know. See `../regex-engine.md`.
- **Test:** `patterns_have_the_meaning_of_their_dialect`, and `tests/compat/pipelines/test_patterns.py`.
