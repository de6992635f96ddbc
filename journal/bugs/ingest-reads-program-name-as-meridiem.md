# `dunlin ingest` read a program's name as `PM`

- **Found by** an independent model's test of the clients.
- **Symptom.** `2026-01-02T03:00:00 pm[812]:` was stored at 15:00. 0.3.0 read no meridiem.
- **Cause.** `read_meridiem` accepted any punctuation after the two letters.
- **Fix.** After an ISO 8601 time, the letters before `[`, `/` or `:` are a name.
- **Limit.** After other formats, which can have a 12-hour clock, `PM:` is still a meridiem.
- **Failed attempt,** found by an independent model's test of the first fix: it also ignored `PM:` without a space before it (`ingest_ignores_attached_meridiem.py`).
- **Test.** `ingest_reads_program_name_as_meridiem.py`.
