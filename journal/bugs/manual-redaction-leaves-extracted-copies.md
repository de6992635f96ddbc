# The manual's example stored the passwords that it redacted

Found by an independent model's test of 0.5.0 (`manual_redaction_leaves_extracted_copies`).

- **Symptom:** `referrer` and `rawrequest` kept the password. The migration guide's template missed indexes outside `logs-*`.
- **Cause:** the example redacted two of the fields into which `grok` had copied the line.
- **Fix:** it redacts the line before `grok`, and the guide's template matches every index.
- **Test:** `test_example_of_the_manual_stores_no_password`.
