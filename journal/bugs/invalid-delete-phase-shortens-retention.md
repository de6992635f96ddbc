# An invalid delete phase shortened the retention

Found by an independent model's test of the operator's tools.

- **Symptom:** `min_age: 400d` with empty `actions` gave 30 days, and `min-age` gave the rollover's age.
- **Cause:** a policy was read through two JSON pointers, and no other member was checked.
- **Fix:** a new policy's members, phases, actions and rollover conditions are checked. `wait_for_snapshot` and a kept searchable snapshot are refused
  as unsupported, since both make a deletion depend on a copy that Dunlin does not have. Stored policies are not checked.
- **Test:** tests/reproductions/invalid_delete_phase_shortens_retention.py, and `refuses_members_that_would_be_ignored`.
