# HEC ignored a `time` in RFC 2822, the Common Log Format or `ctime`'s format

- **Found by** an independent model's test. The event got 200 and its arrival time, although the manual allows every spelling of `@timestamp`.
- **Cause.** `parse_event_time` lacked the fallback to `parse_log_timestamp`.
- **Fix.** Both call `parse_timestamp_spelling`. It costs nothing for numbers and ISO 8601. A `time` of `[5]`, which was ignored, is now read as `@timestamp` would be, in 1970.
- **Test.** `hec_ignores_listed_time_spellings.py`.
