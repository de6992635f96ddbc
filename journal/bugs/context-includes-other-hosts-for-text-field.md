# Surrounding lines came from hosts with similar names

Found by an independent model's test of the clients.

- **Symptom:** with `host` declared as `text`, the context of `web-1` had lines of `web-1-canary`.
- **Cause:** the only filter was a `match_phrase`.
- **Fix:** the command compares the values in `_source`, and pages until it has enough lines. A value without tokens, such as `-`, works too.
- **Cost:** by design, more requests if other hosts match the phrase.
- **Test:** tests/reproductions/context_includes_other_hosts_for_text_field.py, and `context_compares_text_hosts_exactly_and_closes_its_point_in_time`
