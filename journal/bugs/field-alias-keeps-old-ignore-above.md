# A field alias kept its target's old `ignore_above`

- **Found by** a model's review of the reading of values under dynamic templates.
- **Symptom.** After an update raised the limit, a `term` found a long value by the field and not by its alias.
- **Cause.** An alias is stored as a copy of its target, and an update did not refresh the copy.
- **Fix.** An update that changes an `ignore_above` reads the aliases' targets from the stored JSON.
- **Failed attempt.** Finding the target by that copy. An independent model's test showed that it is ambiguous if a field and its multi-field are equal.
- **Cost.** No format change.
- **Test.** `tests/reproductions/field_alias_keeps_old_ignore_above.py`, and `refreshes_alias_of_multi_field` in `crates/dunlin/tests/api/field_types.rs`.
