# A date in a stack trace split and misdated its record

- **Found by** an independent model's test of the command line.
- **Symptom.** The lines from `Caused by: ... [01/Jan/2019:...]` on were stored in 2019.
- **Cause.** A time was searched before the line was tested as a continuation.
- **Fix.** In a possible continuation, a time counts only if it is unquoted, at the start, and either aligned by one space or between 5 minutes before the previous time and a day after the file's last change. The last rule keeps lines with a right-aligned process id separate.
- **Cost.** An indented line that starts with an unquoted date in that range still starts a record.
- **Test.** `tests/reproductions/ingest_reads_time_from_stack_trace_text.py`; `date_in_a_continuation_line_is_data`.
