# A container's error was joined to a line from days earlier

- **Found by** an independent model's test of the command line.
- **Symptom.** A search of the day of the error found nothing. Lines with a right-aligned level, such as ` INFO`, were also joined.
- **Cause.** The times of container lines were ignored when joining.
- **Fix.** Consecutive lines of a trace are at most 1 s apart, and the parts of a line 1 minute. A right-aligned level is no indentation. Twin: `--no-parse-time` discarded a CRI line's time, and now stores it as `time`.
- **Cost.** A trace with a pause of over 1 s becomes two documents.
- **Test.** `tests/reproductions/ingest_joins_container_error_to_old_line.py`; `joins_container_lines_of_one_source_that_are_close_in_time`, `infers_years_and_applies_overrides`.
