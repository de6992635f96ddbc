# Planning ES|QL was quadratic in the number of indexes

- **Found by:** an independent model's test of 0.5.0 (`esql_planning_is_quadratic_in_indexes`).
- **Symptom:** `RENAME` or `MV_EXPAND` took 4 to 5 s on 4,000 indexes with their own fields.
- **Cause:** they listed every field, and described each in every index.
- **Fix:** fields are listed only if the result depends on them, and described only in the indexes that have them. It takes 0.02 s.
- **Test:** `crates/dunlin-esql/src/plan.rs`, `fields_are_listed_only_if_the_result_depends_on_them`.
