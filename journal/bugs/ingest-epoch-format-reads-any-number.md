# `--time-format %s` read any number as a time

- **Found by** an independent model's test of the clients.
- **Symptom.** `retry 3 of 5`, `worker 7 1767323045 started` and `{"time":12,"ts":1767323045}` were stored in 1970, with exit status 0.
- **Cause.** `parse_value` checked the range of an epoch number only without a format.
- **Fix.** In text, `%s` matches September 2001 to 2099. It also matches nine digits in a time member, and at the start of a line unless the previous time is in that range. `@timestamp` and `--time-field` accept any number.
- **Cost.** In text, a real epoch time outside those ranges is no time: the line takes the previous line's, or is refused if there is none. Inside a line, a number must be neither a year before the last time that started one, nor far in the future. If none did, any ten-digit number in the range matches; a literal in the format, as in `[%s]`, excludes it. A nine-digit duration in a time member also matches; `--time-field` selects another member.
- **Failed attempts.** The first fix let one ten-digit number inside a line date the rest of a log of 1999 in 2004, as an independent model's test found (`ingest_epoch_format_ignores_later_times.py`). The last time at the start of a line now decides. One range for every position would refuse logs from before September 2001, which the last release loads.
- **Tests.** `byte_count_after_leading_epoch_time_is_no_time` and `epoch_format_skips_implausible_numbers` in `crates/dunlin/src/ingest/records/tests.rs`.
