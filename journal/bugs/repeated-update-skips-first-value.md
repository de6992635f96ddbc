# A bulk's second update hid a first value

- **Found by** an independent model's test of 0.5.0 (`repeated_update_skips_first_value`).
- **Symptom.** The type depended on how updates were batched.
- **Cause.** A row that its own record supersedes had no source.
- **Fix.** It refers to its partial document, which the record already holds.
- **Test.** `update_that_its_batch_supersedes_gives_the_first_value`.
