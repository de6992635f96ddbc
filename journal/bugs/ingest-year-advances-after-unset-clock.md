# One line from an unset clock advanced `--year`

- **Found by** an independent model's test of the command line.
- **Symptom.** After a `Jan  1` boot line, every later line was a year ahead.
- **Cause.** A fall of the month added a year for good.
- **Fix.** Dates from December 31 to January 7 are provisional: if the next other date continues from the last other date, it has that date's year. The year nearest to the previous line was rejected, since it misdates a file with a gap of over 6 months.
- **Cost.** The boot line itself has no correct year.
- **Test.** `tests/reproductions/ingest_year_advances_after_unset_clock.py`; `infers_years_and_applies_overrides`.
