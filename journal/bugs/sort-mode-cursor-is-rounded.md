# `avg`, `sum` and `median` gave sort values that no cursor could hold

- **Found by** an independent model's test of queries.
- **Symptom.** One hit repeated forever on `float`, `half_float` and date arrays.
- **Cause.** The combined value was a 64-bit float, and the cursor was rounded to the field's type.
- **Fix.** The combined value has the field's type (`dunlin-query/src/sort_mode.rs`). The cursor of a boolean or a date field takes any number, since a sum can leave the type's range.
- **Cost**, by design: an average of dates is rounded to its unit, and is written in the `format`.
- **Test.** `tests/reproductions/sort_mode_cursor_is_rounded.py`, and `crates/dunlin/tests/api/cursors.rs`.
