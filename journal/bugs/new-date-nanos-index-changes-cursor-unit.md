# A new `date_nanos` index changed the unit of a cursor

- **Found by** an independent model's test of the fixes.
- **Symptom.** After such an index was created between two pages, `search_after` skipped or repeated every hit.
- **Cause.** The unit depended only on the mappings, so milliseconds were read as nanoseconds.
- **Fix.** The magnitude of a numeric cursor tells its unit from 1973 on, and the search continues in it. A value in nanoseconds that looks like milliseconds gets an `exact:` element.
- **Formatted cursors** follow the same rule: one is in milliseconds unless it has further digits, and its `exact:` token names the unit.
- **Cost.** The last `date_nanos` index's deletion is recognized only for `@timestamp` and declared dates.
- **Test.** `tests/reproductions/new_date_nanos_index_changes_cursor_unit.py`, and `keeps_the_unit_of_a_cursor` in `crates/dunlin/tests/api/cursors.rs`.
