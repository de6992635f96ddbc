# `dunlin ingest` did not join container lines with `@timestamp`

- **Found by** an independent model's test of the clients.
- **Symptom.** In Fluent Bit's archives, split lines and stack traces stayed apart.
- **Cause.** A line with `@timestamp` was stored before `log` and `stream` were read.
- **Fix.** Both kinds of line go through `parse_container_line`.
- **Test.** `tests/reproductions/ingest_splits_container_lines_with_timestamp_member.py`.
