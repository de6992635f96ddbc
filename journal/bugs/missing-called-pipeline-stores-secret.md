# Lines were stored unredacted while a called pipeline was missing

- **Found by** an independent model's test of 0.5.0: `missing_called_pipeline_stores_unredacted_line`.
- **Symptom.** syslog-ng's 100 lines were stored as text with their passwords.
- **Cause.** The error counted as an invalid line, and the missing pipeline as one that removes nothing.
- **Fix.** `PipelineMissing` is a kind of its own, and blocks the line at any depth. So does a stored pipeline that no longer compiles.
- **Test.** `gives_each_cause_its_outcome` in `write_outcomes.rs`.
