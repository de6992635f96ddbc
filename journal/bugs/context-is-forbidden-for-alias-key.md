# A key for an alias could not list surrounding lines

- **Found by** an independent model's test of the clients.
- **Symptom.** `--context`, surrounding lines and a line's filter buttons got 403.
- **Cause.** They named the hit's index in the URL.
- **Fix.** They search the user's expression, with a filter on `_index`.
- **Test.** `tests/reproductions/context_is_forbidden_for_alias_key.py`.
