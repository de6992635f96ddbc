# Two paths with equal dictionaries shared their bucket keys

- **Found by** a model's review of 0.5.0, as a lead.
- **Symptom.** In `terms` on `code.keyword`, a row group with strings at `code` and the next with the same strings at the numeric path `code.keyword` put `"7"` and 7 into one bucket.
- **Cause.** The key ids of a dictionary were reused for the next group without comparing the conversions.
- **Fix.** They are compared.
- **Test.** `equal_dictionaries_of_two_paths_keep_their_own_conversions`.
