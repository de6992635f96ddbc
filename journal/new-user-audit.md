# An audit as a new user

A model that had not written these features used them on a running cluster, with the command line and Chromium. The inputs were the 16 samples of
[Loghub](https://github.com/logpai/loghub) (32,000 real lines), one line in each of 14 formats, and 5 M generated lines. Times are single runs of a development build on a busy machine.

## Pasted text against grep

Random words and five-word spans of real lines were searched, and compared with a regular expression for the same text between punctuation. A search may find more, since it ignores case and punctuation.

| Fragments | Searched | Syntax error | Missed lines |
|---|---|---|---|
| In double quotes | 1,009 | 0 | 0 |
| Unquoted, before | 564 | 17 | 6 |
| Unquoted, after, with other fragments | 1,524 | 8 | 4 |

The errors were fragments that end inside a parenthesis or a quotation. The misses were `<1`, which compared every field with 1, and `-]`, which excluded a term.
A query that does not parse is now searched as words, unless it has an operator or a `name:value`. Falling back in those cases too would turn `level:(a OR b` into
"0 lines". What remains is valid syntax with another meaning, mostly negative numbers.

## Other findings

| Tried | Result |
|---|---|
| Times of syslog, Apache, nginx, ISO prefixes, logfmt, Docker, CRI, journald and JSON; gzip; zstd; stack traces | Right |
| The 9 Loghub samples with other time formats | Dated now, silently. `ingest` now says so, and names `--time-format`. |
| An old file in the explorer | "0 lines" with no hint. It now links to the newest line. |
| `NOT levl:INFO` and `_exists_:levl`; `dunlin search` of a pattern that matches no index | No hint. Added. |
| Export | 195,662 lines in 8 s from the browser, in each format; 1,107,832 in 15 s from the command line, as many as grep counts |
| `terms` of sizes 10, 10, 5 and 5 on 5 M lines | 0.6 and 1.2 s, and 9.7 s with trace ids at the top. **Refused** for path, message, trace id and duration, although path and message alone pass, probably because later passes add children to the unselected messages. A plain `terms` on the message is refused too. |
| A deleted line after `only_expunge_deletes` | Its marker text was in 2 objects before, and in none 8 minutes later |
| A bulk to 2,000 indexes on 480 shards, through nginx 1.22 with default buffers | 200, with 343 bytes of headers |
| The cluster view, with every process stopped by SIGSTOP | A banner after 6.4 s |
