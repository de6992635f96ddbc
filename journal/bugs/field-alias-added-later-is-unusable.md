# A field alias from another JSON than its target was unusable

- **Found by** an independent model's test of queries.
- **Symptom.** `PUT _mapping` of an alias alone was acknowledged, and each search of it got a 400. Twins, from a model's review: a target from a template, and a target that is declared later.
- **Cause.** The target was looked up only in the alias's own JSON.
- **Fix.** `Mapping::resolve_aliases` runs after templates are composed and at each update, which also repairs an existing index.
- **Cost.** None by design.
- **Test.** `tests/reproductions/field_alias_added_later_is_unusable.py`, and `resolves_aliases_across_mappings` in `crates/dunlin/tests/api/field_types.rs`.
