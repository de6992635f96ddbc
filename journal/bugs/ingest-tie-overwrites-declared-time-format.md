# `dunlin ingest` rewrote equal times that it had misread

Found by an independent model's test of the fixes of `dunlin ingest`. A fix had caused it, and it was never released.

- **Symptom:** with a mapping's format `yyyyMMddHHmmss`, 4 of 5 lines were dated 1970 and lost their value.
- **Cause:** a repeated `@timestamp` was rewritten with a nanosecond more, from a reading that does not know the mapping.
- **Fix:** only an RFC 3339 value is rewritten for a tie. Equal epoch numbers and other spellings therefore keep their text, but not their order.
- **Test:** tests/reproductions/ingest_tie_overwrites_declared_time_format.py. Three cases of `rewrites_timestamp_member_only_for_a_zone_or_a_tie` now expect no rewrite.
