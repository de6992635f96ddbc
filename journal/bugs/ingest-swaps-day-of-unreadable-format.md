# `dunlin ingest` swapped the day and month of a format that it could not read

- **Found by** a model's test of the limits of [an earlier fix](ingest-rewrites-tie-out-of-declared-format.md).
- **Symptom.** With a key that may only write and a format that starts with `yyyy-dd-MM`, 5 January became 1 May: in the later lines of a tie with a `T`, and in every line under `--time-zone`.
- **Cause.** Without the mapping, the command could not tell such a value from ISO 8601, and rewrote it as that.
- **Fix.** The error for an invalid `@timestamp` names the format to any writer. So the command sends one such document before its first line, instead of reading the mapping and the templates.
  That also selects an alias's write index, the winning template and a name with date math, and needs no searcher.
- **Rejected fix.** Leaving ambiguous values unchanged would lose the order of ties, and ignore `--time-zone`, for ISO 8601 times on 132 days of the year.
- **Cost.** One refused item replaces one to four requests. No line is parsed before its response, so an outage at the start delays the current time that undated lines get.
  The command depends on that error's text, and creates the index even if it then refuses every line.
- **Limit.** The format is read once. A change during the run is not seen.
- **Test.** `tests/reproductions/ingest_swaps_day_of_unreadable_format.py`.
