# Loading files with their own times, and exporting searches

`dunlin ingest` dated every text line now, so a year-old file showed under `--since 1h`. `dunlin search` stopped at 10,000 lines.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where is a time read? | At the start, after a level or priority, in the Common Log Format, or in a known key | Anywhere in the line: "expires 2030-01-01 00:00:00" would date it. |
| Which lines join the previous one? | Indented lines and known parts of traces | Every line without a time: one unknown format would merge a whole file. |
| How do lines of one second keep their order? | A nanosecond more each | Sequence numbers: ids spread over shards, and bulks are concurrent. |
| Which year has syslog? | The latest before the file's modification time | The current year is wrong in January and for archives. |
| How does an export end on a growing index? | At the newest match of its first request | A point in time expires while a pager waits. |
| How does CSV learn its columns? | Rows wait in a temporary file | `_field_caps` lists fields that no match has, and the first page lacks some. |

## CPU

User and system time of the command alone, in ms: release build, one run each, on a busy machine.

| Command | 5,000 lines | 500,000 lines |
|---|---|---|
| `ingest --no-parse-time --no-multiline` | 57 | 1,084 |
| `ingest`, ISO prefix | 50 | 1,789 |
| The same in gzip, and in zstd | 69, 59 | 1,944, 1,939 |
| `ingest`, syslog | 54 | 1,731 |
| `ingest`, access log, first version | 131 | 11,545 |
| `ingest`, JSON with `time` | 74 | 1,814 |
| `ingest`, Docker | 74 | 2,667 |
| `search --all --json` | 69 | 1,381 |
| `search --all --csv` | 48 | 1,440 |
| `search WORD`, 100 matches | 31 | 23 |
| The same with `-C 10` | 65 | 76 |
| `search --oldest-first --until` | 53 | 41 |

An access log line tried 14 formats at each of four words, and every failure builds an error. The separator after the first field now selects the formats.
An access log then took 1.4 times syslog's CPU in place of 6.7 (767 and 542 ms for 100,000 lines, in a debug build).
