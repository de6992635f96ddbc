# ES|QL's pushdown dropped or added rows

- **Found by:** an independent model's test of 0.5.0 (`esql_range_omits_template_keywords`, `esql_filter_matches_nested_keyword_key`, `keyword_comparison_fails_beside_absent_field`).
- **Symptom:** `<` and `>` omitted rows or got 400 on a template's keyword; `WHERE search == "shoes"` returned a row whose `search.keyword` had the value; a date-like bound got 400 beside an index without the field.
- **Cause:** the planner wrote one clause for all indexes, by a name that each index then resolved by the rules of `_search`.
- **Fix:** the request has only the comparison. Each index derives its clause from the stored path and the conversion of its own column (`../esql-per-index-binding.md`).
- **Test:** `tests/clients/test_esql_types.py`, and `crates/dunlin/tests/differential`, which no longer skips these queries.
