# `term` and `range` expanded `*` in a field name

- **Found by:** an independent model's test.
- **Symptom:** a deletion by `count(*)` also removed documents that matched only in `count(errors)`.
- **Cause:** every leaf query holds its field as a `FieldPattern`, which the planner expands.
- **Fix:** the term-level queries and the `match` family set `FieldPattern::is_literal`. `exists`, `multi_match` and the query strings keep their patterns.
- **Failed attempt:** refusing the `*`. An independent model's test found that a filter such as `{"match":{"*":"err"}}`, stored by 0.3.0, then failed every search of its alias. So did a stored `gte` beside `include_lower: false`. Stored filters now keep their meaning (`QueryOrigin`).
- **Cost (by design):** a new alias filter is still refused, since its stored JSON would not differ from an old one's. A deletion checks its bounds against every path that the name would select as a pattern. No format change.
- **Tests:** `tests/reproductions/term_field_pattern_widens_deletion.py`, `reads_names_of_single_fields_literally`, `stored_alias_filters_keep_their_meaning`.
