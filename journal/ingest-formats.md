# Named formats for `dunlin ingest`

About 32 bugs came from guessing each line's time alone. The plan was to choose one format for each source from its first lines, to parse strictly, and to define the formats as ingest pipelines.
Every file that is read correctly had to keep its times.

| Option | Result |
|---|---|
| One format for each file, from its first lines | Rejected by a counterexample: `cat syslog access.log` is read correctly today, and its second half would get one time. No sample of first lines sees that. |
| The formats as pipelines on the server | Rejected by reading. Joining stack traces, a missing year, the repeated hour and the order of ties all need the previous line's time, and a pipeline sees one line. |
| Name the formats, print those that were read, and be strict under `--format NAME` | Built. |

So `auto` still decides for each line, and `time_suffix.rs`, where most of the bugs were, still reads zones by an open grammar. What users gain is to see a wrong guess, as a second format with few lines, and one flag that ends it.
The counts go to standard output, since programs take anything on standard error for a warning.
