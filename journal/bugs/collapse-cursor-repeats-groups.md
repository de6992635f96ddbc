# Paging a collapsed search repeated groups, or was refused

- **Found by** a model's review while fixing cursors.
- **Symptom.** In a descending sort, a group of multi-valued documents returned on a later page. On a point in time, the returned sort values got a 400.
- **Cause.** Rows were grouped by their least value but sorted by their greatest. The point in time added a second sort key, which `collapse` refuses with `search_after`.
- **Fix.** If the collapse field is the only sort key, rows are grouped by their sort value and no tiebreaker is added.
- **Cost**, by design: such a search groups multi-valued documents differently. Elasticsearch refuses them.
- **Test.** `check_collapse` in `crates/dunlin/tests/api/cursors.rs`.

An independent model's test of that fix saw 12 of 1,137 generated searches with `missing` page wrongly. Adding `collapse` to the property test in `cursors.rs` showed three causes, and 2,400 such searches pass now.

| Cause | Fix |
|---|---|
| The group without a value tied with the group of the `missing` value, and the cursor skipped both. | A hidden second sort key puts it first. Its cursor ends with `exact:,missing`. |
| In a sort in nanoseconds, groups compared a date with a number in milliseconds. | The collapse key is the shown integer. |
| Each index read `missing` in its own type, so `"0"` sorted after 200 in an index without the field. | The root reads it once, unless an index declares a keyword. |
