# `dunlin ingest` replaced a stated time without a note

Found by an independent model's test of the fixes of `dunlin ingest`. A fix had caused it, and it was never released.

- **Symptom:** a JSON `time` in an unknown format, or a line whose level is padded by two spaces, got the previous line's time.
- **Cause:** only lines before the first readable time were counted, and padding was one space.
- **Fix:** such JSON lines are counted in a note, and a level may have up to three spaces of padding.
- **Test:** tests/reproductions/ingest_discards_stated_time_without_note.py
