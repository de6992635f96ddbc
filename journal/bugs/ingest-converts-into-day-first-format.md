# `dunlin ingest` wrote times that the index's format misread

- **Found by** an independent model's test of 0fd7d80, which caused one case.
- **Symptom.** Under `yyyy-dd-MM'T'HH:mm:ss[.SSS][XXX]||yyyy/MM/dd HH:mm:ss`, `--time-zone` stored `2026/01/05` as 1 May. So did `--time-format`.
- **Cause.** The command searched the format's text for a day after the year, and never checked how the format reads its own output.
- **Fix.** It [gets the format](ingest-swaps-day-of-unreadable-format.md) and uses the server's parser in both directions. It reads `@timestamp` with the format first,
  and writes the first of RFC 3339, ISO 8601's basic format and that of access logs which the format does not misread. If all three are misread, a note counts the lines.
- **Twins.** `--time-field @timestamp`, and a line that takes its predecessor's time, ignored the format. `--time-zone` skipped a value that only the format reads. `hh` misread noon.
- **Cost**, not timed. With a declared format, each time is parsed up to three more times. `--time-zone` now rewrites the values that it skipped.
- **Tests.** `ingest_converts_time_into_day_first_format.py` and `day_first_format_misreads_ingest_time.py` in `tests/reproductions`; `declared_format_reads_the_time_of_each_line`.
