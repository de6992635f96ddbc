# `--time-zone` was not applied to `@timestamp`

- **Found by** an independent model's test of the command line.
- **Symptom.** A value without an offset was stored as UTC, and the next undated line 9 hours earlier.
- **Cause.** A line with `@timestamp` was sent unchanged.
- **Fix.** The value is rewritten if the zone changes its instant. A note counts values that the command cannot read.
- **Cost.** The stored value differs from the file's.
- **Test.** `tests/reproductions/ingest_time_zone_skips_timestamp_member.py`; `rewrites_timestamp_member_only_for_a_zone_or_a_tie`, `notes_a_zone_that_was_not_applied`.
