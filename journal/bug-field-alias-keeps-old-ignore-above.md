# A field alias kept its target's old `ignore_above`

- **Found by** a model's review of the reading of values under dynamic templates.
- **Symptom.** After an update raised the limit, a `term` found a long value by the field and not by its alias.
- **Cause.** An alias is stored as a copy of its target, and an update did not refresh the copy.
- **Fix.** `Mapping::refresh_aliases` finds the target by that copy. The alias stays as it is if a field and its multi-field had equal options and the update changes only one. Repeating the alias in the update refreshes it.
- **Cost.** No format change.
- **Test.** `tests/reproductions/field_alias_keeps_old_ignore_above.py`, and `refreshes_alias_of_multi_field` in `crates/dunlin/tests/api/field_types.rs`.
