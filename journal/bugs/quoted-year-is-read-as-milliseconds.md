# A quoted year in a `date` field was read as milliseconds

- **Found by:** an independent model's test.
- **Symptom:** `fields` returned "2026" as 2026-01-01, but a deletion of dates before 2000 removed the document.
- **Cause:** `Conversion::convert_string` knew `yyyy-mm` and full dates, and read any other string as an epoch number.
- **Fix:** a string of four digits in a date field without a `format` is a year.
- **Cost (by design):** existing documents with such strings sort and match as years. No format change.
- **Twin:** `fields` read the JSON number `2026` as a year. It now reads milliseconds, as queries do and the manual says. Test: `returns_numeric_dates_as_queries_read_them`.
- **Test:** `tests/reproductions/quoted_year_is_read_as_milliseconds.py`.
