# Whether a field was mixed depended on segments

- **Found by** the author of [mixed fields](../mixed-fields.md), as a known limit. An independent model reproduced it.
- **Symptom.** Bucket keys, sort order and `term` matches on an undeclared field changed with a merge, with a row outside the time range, and with
  the page size. `GET 404` found `"404"` but not `404` in the same field.
- **Cause.** The root decided from the footers of the segments that the first pass had read. Footers also describe deleted and out-of-range rows.
- **Fix.** The live rows in the time range decide (`dunlin-query/src/inspection.rs`). The first pass still reports footers. If it stopped early and another
  kind would change its result, a second pass reads the other footers. Paths that may then be mixed are checked in their rows, usually in one row group
  per segment. A text with a number among its words inspects the fields of a pattern too.

| Option | Verdict |
|---|---|
| Keep each path's kinds in the shard's committed state | Rejected on paper. A deleted row would count for good. Indexes with millions of fields, and buckets of earlier releases, have no complete state, and would need the row check anyway. |
| Check the rows in the first pass | Rejected on paper. It reads a string column of every segment for each `term` with a number. |
| **Footers rule out, rows decide** | Chosen. No stored format changes, and old segments answer rightly. |

- **Cost**, by design and not timed:
  - None for a search that reads its whole range and finds no mixed field, or that tests equality on plain numbers.
  - One more pass for a mixed field.
  - A search that stops early reads every footer in its range if it sorts by undeclared strings, tests `exists` or a number on them, or has a number among several words. It then
    does not run shard by shard, and fails or is labelled partial if one of those footers is unavailable.
  - `GET 404` in all fields lists every path of the searched segments, within the memory budget.
- **Test.** `tests/reproductions/mixed_field_depends_on_segments.py`. Two seeded tests compare many layouts and page sizes with an index of only the live rows:
  `field_kinds.rs` in `crates/dunlin/tests/api`, which fails on 0.3.0, and in `crates/dunlin-query/tests/search`.
