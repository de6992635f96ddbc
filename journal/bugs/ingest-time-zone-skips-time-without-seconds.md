# `--time-zone` skipped a time with slashes and no seconds

Found by an independent model's test of the fixes of `dunlin ingest`. 0.3.0 has it too.

- **Symptom:** `2026/01/02 09:04` stayed in UTC, without a note.
- **Cause:** only ISO 8601 was recognized as a time without an offset.
- **Fix:** the date's slashes are read as hyphens for that test.
- **Test:** tests/reproductions/ingest_time_zone_skips_time_without_seconds.py
