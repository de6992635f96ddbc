# A range of days selects only some hourly names (open)

- **Found by** an independent model's test of queries.
- **Symptom.** A range of one day on keywords such as `2026-01-02-21` returns only the hours 00 to 18.
- **Cause.** `Conversion::Date` reads those hours as UTC offsets.
- **No fix was tried.** Sorts already read these values as text.
- **Test.** `day_range_selects_some_hourly_names.py`, an expected failure.
