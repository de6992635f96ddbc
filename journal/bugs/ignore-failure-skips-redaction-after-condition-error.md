# `ignore_failure` caught an error of the condition

Found by an independent model's test of 0.5.0 (`ignore_failure_skips_redaction_after_condition_error`).

- **Symptom:** a document without the field of an `if` was stored with the password that the processor removes.
- **Cause:** the condition ran inside the processor's handlers.
- **Fix:** it runs outside them, as in OpenSearch.
- **Test:** `processor_does_not_catch_the_error_of_its_own_condition`.
