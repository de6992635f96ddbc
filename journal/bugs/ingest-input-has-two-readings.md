# `dunlin ingest` has to choose between two readings of the same bytes (open)

Independent models' tests found these. In each, two writers produce the same input, so any rule misreads one of them.

| Input | The present reading | The other writer | Test |
|---|---|---|---|
| A first line `11:00:00 +10 users` | PostgreSQL's offset, before a user name | A program without a zone, and its message | `ingest_misreads_text_after_time` |
| A first line `11:00:00 PM: suspend entry` | A 12-hour clock, before a colon | The kernel's power management | The same |
| `11:00:00 +10 % ls` | A percentage | An offset, before a shell's prompt | The same |
| `Request report`, then `time,path` | A text log, whose program has printed a table | A CSV file with a title | `ingest_reads_titled_csv_as_text` |
| `1,"C:\" is full`, then `2,size 5"` | One row, whose writer escapes quotes with a backslash | Two rows, whose writer does not quote | |

- Later lines could decide the first three in some files. But a pipe's first line would then wait without bound, and a file of one line stays ambiguous. Each earlier change of these rules caused a regression: see `ingest-reads-signed-quantity-as-zone.md`.
- A header in the second line would turn every later log line with as many commas into fields, without its `message`. As text, every byte is stored. `tail -n +2` removes a title.
- The rows are joined only if the next quote that is not escaped is before a delimiter or a line's end, which makes them one valid cell. Splitting them would bring back the bug in `ingest-alters-csv-cells.md`.
