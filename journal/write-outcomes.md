# One way for a line through a write

**Problem.** An independent model's test of 0.5.0 found twelve ways to lose, repeat or leak a line in five files. Repairs were second and third writes, after the valid
lines were stored, and each re-entered the pipelines with a step that it guessed from the error. An error of such a write could only lose the line or repeat the batch.

## Order

A line passes its pipelines, then its repairs, then the router. Its step only advances. With `stops_at_refusal` the router sends nothing while it refuses any line, so
every decision precedes the first store.

| Option | Outcome |
|---|---|
| Validate in the API before every write | Rejected without a run: it parses each valid document twice. |
| Treat a withheld batch like one with pipelines | Rejected without a run: one more confirmed read of the catalog for each batch with an invalid line. |
| The router returns the valid lines as withheld | Chosen. A batch without an error takes the same path as before. |

Only an error of a shard, such as a taken id or the limit on ids, still comes after a part is stored. Its repair waits out an overload, and otherwise gives 503.

## Statuses

`write/outcomes.rs` has the table.

- **A forbidden line from rsyslog or syslog-ng** fails the request with 429. One such line then stops its sender until the key is changed. The alternative was a 200 that loses it.
  Storing it in an allowed index would skip the final pipeline of the one that it named.
- **HEC** has no error status that Docker's driver does not retry, so invalid events are repaired for every sender. A forbidden event beside stored ones still gets 403: with a 200 it is lost
  silently, and with nothing stored the Collector drops the valid ones. Docker is recognized by Go's default `User-Agent`, and gets syslog-ng's policy.
- **The step limit of a request** would stop a sender that cannot split its batch, so for those it applies only after 5 minutes. The limit of each document and the key's write rate remain.
- `WriteBlocked` is a kind of its own, since the autoscaling signal counts `Overloaded` as unmet demand.

## The text of a failed line

Any `gsub` made a line that failed `grok` lose its text, and the migration guide gives every index one. The pipelines now run again past the failed extraction, with its fields unknown.

- `json` is no such extraction: after its failure, a redaction of `body.token` would miss the token in the unparsed `body`.
- A line whose only error is an unescaped string in its last member, as in the manual's templates without escaping, is escaped and then redacted. A quote before `,`, `:` or `}` prevents that,
  since a field that a pipeline removes could follow it. So does a missing end, at which a pattern would miss the cut secret.
  So does a backslash before `b`, `f`, `n`, `r` or `t`: an independent test showed that reading `CORP\token=` as an escape hid the token from its redaction.
- **No fix is possible** for any other line that is not JSON, under a redaction of one of its fields. Running the pattern on the raw text misses a match that is anchored or that spans an escape.
  Refusing the batch stops the sender for good. The same holds if the pipelines choose the index or overwrite `message` from a failed extraction.
  `failed_line_loses_text_under_redaction.py` is an expected failure.

## Cost

Three alternating runs on the `cloud` profile, on four cores of a machine with a load average of about 80. The p50 of 12 bulks of 100 lines to `/_syslog-ng`, in ms:

| One line is | 0.5.0 | Now |
|---|---|---|
| Valid | 166, 213, 158 | 216, 216, 170 |
| Not JSON | 445, 486, 497 | 423, 368, 369 |
| For an uppercase index name | 722, 812, 701 | 479, 540, 505 |
| Invalid after its pipeline | 892, 908, 829 | 513, 542, 550 |

The searcher's CPU time per line of 5,000, in ns. The new build had no LTO and held other changes, so the first row, whose path is unchanged, is the baseline.

| | 0.5.0 | Now |
|---|---|---|
| `_bulk` | 911, 899, 861 | 1,068, 1,050, 1,029 |
| With one `gsub` | 2,149, 2,266, 2,058 | 2,887, 2,874, 2,771 |
| HEC | 1,547, 1,375, 1,315 | 1,675, 1,732, 1,613 |
| Loki JSON | 1,186, 1,122, 1,088 | 1,301, 1,309, 1,301 |
| OTLP JSON | 1,883, 1,593, 1,571 | 1,862, 1,790, 1,766 |

A pipeline thus costs about 12% more. Each document now has its own memory step; that was not measured by itself.
