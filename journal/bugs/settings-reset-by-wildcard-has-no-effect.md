# Resetting settings by a wildcard had no effect

Found by an independent model's test of requests that write or delete.

- **Symptom:** `{"index.lifecycle.*": null}` got 200, and the policy went on deleting lines.
- **Cause:** the pattern was taken as the name of a setting without effect.
- **Fix:** `null` resets a name, its group, or a prefix with a final `*`. A pattern that covers `retention` or `id_window` is refused. `retention: null`,
  which was refused, returns an index to its policy.
- **Test:** tests/reproductions/settings_reset_by_wildcard_has_no_effect.py, and `deletes_only_under_a_policy_that_deletes`.
