# A POSIX class in grok matched only ASCII

Found by an independent model's test of 0.5.0 (`grok_posix_class_is_ascii_only`).

- **Symptom:** `[[:alpha:]]+` extracted `Z` from `Zürich`.
- **Cause:** `regex-syntax` defines those classes for ASCII.
- **Fix:** each dialect has its own table of classes.
- **Test:** `patterns_have_the_meaning_of_their_dialect`, and `tests/compat/pipelines/test_patterns.py`.
