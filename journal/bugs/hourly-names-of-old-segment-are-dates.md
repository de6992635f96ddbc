# Hourly names in a segment of 0.3.0 were listed as dates

- **Found by** the project's own review of 0.5.0.
- **Symptom.** A field with `2026-01-02-09` and `2026-01-02` was a `date`.
- **Cause.** The sample read the name as text, but a tie went to the date.
- **Fix.** A tie goes to text, which fits both. A field with more dates than names is a date, as in any other upgraded index.
- **Test.** `upgraded_bucket_lacks_metadata.py`.
