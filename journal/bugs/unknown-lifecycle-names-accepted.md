# Unknown lifecycle settings were accepted

Found by an independent model's test of tenants and limits.

- **Symptom:** `lifecycle.data_retention: 365d` and `lifecycle.policy` got 200, and the index kept 30 days.
- **Cause:** every name below `lifecycle` or `max_` was stored without effect.
- **Fix:** those names are listed. Twins that are now refused: `max_age`, an ISM `policy_id`, a future `origination_date`, and one setting with two
  values under its nested and dotted names. `lifecycle.skip` takes effect.
- **Test:** tests/reproductions/unknown_lifecycle_names_accepted.py, and `refuses_ambiguous_retentions`.
