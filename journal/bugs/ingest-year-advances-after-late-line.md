# A late December line advanced `--year`

Found by an independent model's test of the command line, as a lead.

- **Symptom:** after `Dec 31`, `Jan 1` and a late `Dec 30`, that line and all later ones were a year ahead.
- **Cause:** only December 31 could return to the previous year, and only until January 7.
- **Fix:** once the year has advanced, any December line that follows a January line is in the previous year.
- **Cost:** in a file of several years, a gap from January to December is read as a late line. A gap from September to March was already read so.
- **Test:** `infers_years_and_applies_overrides`.
