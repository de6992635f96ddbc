# `term` and `range` expanded `*` in a field name

- **Found by:** an independent model's test.
- **Symptom:** a deletion by `count(*)` also removed documents that matched only in `count(errors)`.
- **Cause:** every leaf query holds its field as a `FieldPattern`, which the planner expands.
- **Fix:** the term-level queries and the `match` family refuse `*` in the field name as unsupported. `exists`, `multi_match` and the query strings keep their patterns.
- **Cost (by design):** Elasticsearch reads the name literally, where Dunlin answers 400. That would need a literal variant of `FieldPattern` in the planner and in deletions. No format change.
- **Tests:** `tests/reproductions/term_field_pattern_widens_deletion.py`, `refuses_field_patterns_only_in_single_field_queries`.
