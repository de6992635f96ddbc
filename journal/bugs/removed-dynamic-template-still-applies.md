# A removed dynamic template still applied

- **Found by** an independent model's test of administration.
- **Symptom.** After `PUT _mapping` with `dynamic_templates: []`, `_mapping` listed none, but strings were still keywords.
- **Cause.** An update only added or replaced templates by name.
- **Fix.** An update that has a list replaces the index's, in its rules and in its stored JSON. It is refused if that would change a field that documents already have.
- **Cost.** By design, an update that lists only new templates no longer keeps the old ones.
- **Test.** `tests/reproductions/removed_dynamic_template_still_applies.py`, and `replaces_dynamic_templates` in `crates/dunlin/tests/api/field_types.rs`.
