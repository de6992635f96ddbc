# `dunlin ingest` swaps the day and month of a format that it may not read (open)

- **Found by** a model's test of the limits of [an earlier fix](bug-ingest-rewrites-tie-out-of-declared-format.md).
- **Symptom.** With a key that may only write and a format that starts with `yyyy-dd-MM`, 5 January becomes 1 May: in the later lines of a tie with a `T`, and in every line under `--time-zone`.
- **Cause.** Without the mapping, the command cannot tell such a value from ISO 8601, and rewrites it as that.
- **Rejected fix.** Leaving ambiguous values unchanged would lose the order of ties, and ignore `--time-zone`, for ISO 8601 times on 132 days of the year. A full fix needs the server to disclose the format or to apply the offset.
- **Workaround.** Use a key that may read the mapping.
- **Test.** `tests/reproductions/ingest_swaps_day_of_unreadable_format.py`, an expected failure.
