# `allow_duplicate_keys` kept every value

Found by an independent model's test of 0.5.0 (`json_allow_duplicate_keys_keeps_all_values`).

- **Symptom:** the `json` processor gave an array, where Elasticsearch documents the last value.
- **Cause:** the option was read and ignored.
- **Fix:** it keeps the last value.
- **Test:** `redactions_reach_every_value_that_they_name`.
