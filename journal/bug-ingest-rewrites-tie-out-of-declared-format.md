# `dunlin ingest` swapped the day and month of tied lines

- **Found by** an independent model's comparison of unreleased changes with 0.3.0.
- **Symptom.** With `@timestamp` declared as `yyyy-dd-MM HH:mm:ss`, the later lines of a tie moved from 5 January to 1 May.
- **Cause.** A tie that starts with the year was rewritten as if the month followed.
- **Fix.** The command reads the index's mapping, or else the templates, and leaves ties unchanged if it finds such a format.
- **Cost.** One to four more requests at the start.
- **Limit.** If the key may read neither, or they take over 2 s, ties are still rewritten. Keeping them would lose the order of `2026-01-02 03:04:05` for every write-only key. `--no-parse-time` keeps every value.
- **Test.** `tests/reproductions/ingest_rewrites_tie_out_of_declared_format.py`.
