# `zero_terms_query: all` with a field pattern depended on the segments

- **Found by** an independent model's test of 0.5.0 (`zero_terms_pattern_depends_on_segments`).
- **Symptom.** An empty `multi_match` on `error.*` matched 1 of 11 rows, and 40 or 440 in 40 indexes, depending on earlier searches. Negated, it made a deletion remove rows of the other segments.
- **Cause.** "Every row" was the node of each field of the pattern, and a segment visits only the paths that it has.
- **Fix.** The plan decides it from the index's declared fields and stored kinds. The pattern's own nodes match only rows with a value.
- **Test.** `matches_all_rows_without_terms_in_a_field_pattern`.
