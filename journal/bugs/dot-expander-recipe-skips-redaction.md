# A redaction missed keys with periods

Found by an independent model's test of 0.5.0 (`dot_expander_recipe_skips_redaction`).

- **Symptom:** `remove` of `attributes.user.email` left that OTLP attribute, with the manual's `dot_expander` too if two other keys conflicted.
- **Cause:** names reached only nested keys, and the expansion stopped at its first conflict.
- **Fix:** names reach every spelling, and a conflict leaves only its own key. See `../dotted-keys-in-pipelines.md`.
- **Test:** `redactions_reach_every_value_that_they_name`.
