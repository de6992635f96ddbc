# A stderr line was withheld while stdout was busy

- **Found by** an independent model's test of the command line.
- **Symptom.** From a pipe, the line was not sent after 10 s, and SIGTERM lost it.
- **Cause.** One idle timer served all open records, and any line reset it.
- **Fix.** Each record has a deadline of 500 ms after its last line. Twins: a record that indented lines extend forever is closed after 5 s, and one in an input that never pauses after 10,000 other lines. "line N and later lines may not be stored" named the failed bulk's first line, and now names the first line that no completed bulk contains. SIGINT and SIGTERM now store what was read.
- **Cost.** After a signal, the command takes 500 ms and the time of its last bulks to end, and exits with 1.
- **Test.** `tests/reproductions/ingest_withholds_stderr_line_while_stdout_is_busy.py`; `record_from_a_busy_pipe_is_closed_at_its_own_deadline`, `ingest_stores_open_records_after_a_signal`.
