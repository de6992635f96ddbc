# A caught failure of `foreach` restored removed values

Found by an independent model's test of 0.5.0 (`failed_foreach_restores_removed_values`).

- **Symptom:** under `ignore_failure`, one element without the field left the secret in all earlier elements.
- **Cause:** `foreach` changed a copy, and wrote it back only after the last element.
- **Fix:** it writes the copy back after a failure too. As in OpenSearch, later elements are not visited.
- **Test:** `redactions_reach_every_value_that_they_name`.
