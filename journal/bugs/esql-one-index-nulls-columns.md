# One index's limit or option nulled or failed the columns of others

- **Found by:** an independent model's test of 0.5.0 (`untyped_path_nulls_esql_columns`, `unmapped_index_fails_esql_wildcard`, `esql_nulls_field_with_analyzer`).
- **Symptom:** beside a full table of kinds, or a field with an `analyzer`, columns were null in every index. `dynamic: false` gave 400.
- **Cause:** an index without a type erased the others' type, and a column was resolved as an aggregation is, with its refusals.
- **Fix:** only indexes that have a field decide its type, and resolving a column never fails. Unlisted paths and options that are not applied get a `Warning`. A field without a type in any index needs a conversion: reading it as a keyword, as the first fix did, made `MAX` compare numbers as text (`esql_compares_unlisted_numbers_as_text`).
- **Test:** `tests/clients/test_esql_types.py`.
