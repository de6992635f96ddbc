# A longer `data_retention` let a shorter one replace `index.retention`

Found by an independent model's test of the fixes of the write path. 0.3.0 has it too.

- **Symptom:** components of 90 days and 400 days under a template of 7 days gave 7.
- **Cause:** the longer value cleared `index.retention`, and the last template then replaced it.
- **Fix:** it raises `index.retention` instead.
- **Test:** tests/reproductions/later_data_retention_discards_index_retention.py
