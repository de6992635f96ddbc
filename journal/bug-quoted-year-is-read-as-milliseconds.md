# A quoted year in a `date` field was read as milliseconds

- **Found by:** an independent model's test.
- **Symptom:** `fields` returned "2026" as 2026-01-01, but a deletion of dates before 2000 removed the document.
- **Cause:** `Conversion::convert_string` knew `yyyy-mm` and full dates, and read any other string as an epoch number.
- **Fix:** a string of four digits in a date field without a `format` is a year.
- **Cost (by design):** existing documents with such strings sort and match as years. No format change.
- **Open (from reading the code):** the JSON number `2026` is milliseconds in queries and a year in `fields`. Range pruning needs the conversion of numbers to be monotonic.
- **Test:** `tests/reproductions/quoted_year_is_read_as_milliseconds.py`.
