# A sort's `format` broke `search_after`

- **Found by** an independent model's test of queries.
- **Symptom.** Page 2 was empty, or page 1 repeated forever. A format that drops a part of the date, such as milliseconds on `date_nanos` or `yyyy-MM-dd`, did the same, also in composite `after`.
- **Cause.** An undeclared field read the formatted date as a string, and `date_nanos` read any integer as nanoseconds. A lossy format does not identify a position at all.
- **Fix.** The request's format is applied first, also to `missing`. The writer reads each formatted or ambiguous value back as every index would. If the result differs, it appends
  an `exact:` element (`dunlin-dsl/src/cursor.rs`). That also covers strings whose type is ambiguous, such as `ip` beside `keyword`.
- **Rejected.** Sorting by the formatted value gives a wrong order, and showing the unformatted value ignores `format`.
- **Cost**, by design: a formatted sort value is formatted twice and parsed once more. A `sort` array or an `after_key` can have one more element than Elasticsearch shows.
- **Test.** `tests/reproductions/formatted_sort_value_breaks_search_after.py`, and `crates/dunlin/tests/api/cursors.rs`.
