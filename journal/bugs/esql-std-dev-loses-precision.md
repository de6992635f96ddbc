# `STD_DEV` was wrong for large values

- **Found by:** an independent model's test of 0.5.0 (`esql_std_dev_loses_precision`).
- **Symptom:** it was 0 for values near 10^10.
- **Cause:** a sum of squares cancels.
- **Fix:** it merges means and squared deviations.
- **Test:** `tests/clients/test_esql_types.py`.
