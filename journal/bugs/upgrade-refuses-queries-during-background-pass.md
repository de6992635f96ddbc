# ES|QL and deletions got 400 after the upgrade

- **Found by** an independent model's test of 0.5.0 (`upgrade_refuses_queries_during_background_pass`).
- **Symptom.** They were refused for too many fields until the background pass ended.
- **Cause.** An unfinished table was served as a truncated one.
- **Fix.** No unfinished table is served: a search waits, or gets 503. [one-type-per-field.md](../one-type-per-field.md) has the times.
- **Test.** `test_fields_of_an_earlier_release_keep_their_reading`, which no longer waits for the pass.
