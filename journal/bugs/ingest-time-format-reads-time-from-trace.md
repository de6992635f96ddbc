# `--time-format` read a time from a stack trace

- **Found by** an independent model's test of the clients.
- **Symptom.** With `%s`, `at a.B.run(B.java:42)` became a document of 1970.
- **Cause.** A format with a zone or an epoch did not record the previous time, which a continuation is compared with.
- **Fix.** Every parsed time is recorded.
- **Test.** `tests/reproductions/ingest_time_format_reads_time_from_trace.py`.
