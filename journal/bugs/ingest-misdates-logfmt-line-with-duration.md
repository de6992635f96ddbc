# A logfmt line with a duration got the previous line's time

- **Found by** an independent model's test of the command line.
- **Symptom.** `ts=... time=1200ms` was misdated, with no note.
- **Cause.** Only the key with the highest priority was tried.
- **Fix.** Each key is tried in order, as for JSON.
- **Cost.** None known.
- **Test.** `tests/reproductions/ingest_misdates_logfmt_line_with_duration.py`; `reads_the_time_of_each_format`.
