# The upgrade ignored the values in an uncommitted log

- **Found by** an independent model's test of the new upgrade (`upgrade_ignores_values_in_log`).
- **Symptom.** After a crash of 0.4.0, one number before 1,000 words made a field a `long`.
- **Cause.** The sample read only segments, and an index that the log created got none.
- **Fix.** Every index of a head before version 7 is sampled, after its buffered rows are built.
- **Test.** `test_upgrade_samples_the_log_and_keeps_quoted_numbers_as_text`, which also covers `upgrade_retypes_quoted_numbers` and `upgrade_retypes_dates_beside_epochs`.
