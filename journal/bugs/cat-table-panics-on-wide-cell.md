# A wide cell made a `_cat` table panic

Found by an independent model's test of tenants and limits.

- **Symptom:** `_cat/templates` with a cell of over 65,535 characters closed the connection.
- **Cause:** `format!` takes no greater width.
- **Fix:** columns are padded to at most 1,024 characters, which also keeps one wide cell from being multiplied by the rows.
- **Test:** tests/reproductions/cat_table_panics_on_wide_cell.py
