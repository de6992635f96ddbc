# `dunlin ingest` misread invalid JSON and CSV without a message

- **Found by** a model's run of 312 variants of seven sample files.
- **Symptom.** A truncated JSON line, or one with `\x22` or a raw tab, got the previous line's time although it started with its own. Each CSV row was one text line, so `status:504` found nothing.
- **Fix for JSON.** `list_valid_members` splits the top level at commas outside strings, and keeps each member that is valid alone. The usual time members are read from those. The line stays text, and a note counts it.
  - Rejected: a parser's partial mode, which stops at the first error, while nginx can write `\x22` before the time. Repairing the line would store fields that its writer never sent.
  - A number at the very end is omitted, since a truncated one can be another valid time.
- **Fix for CSV.** The first line alone decides, so that a pipe never waits for a second one, and the result does not depend on read sizes. It is a header if it has two or more names, and the file's extension is `.csv` or `.tsv` or one name is a time column's.
  - Rejected: any three names, which would take the log line `INFO,main,started` for a header.
  - A row with another cell count is stored as text, with the time that it got before. So a wrong guess loses only the header line, and the note names `--format text`.
- **Limit.** A title above the header, or no header, leaves the file text.
- **Tests.** `invalid_json_gets_its_own_time_and_a_note` and `reads_csv_as_fields`, and seeded mutation tests of both parsers.
