# A second takeover typed the log of 0.4.0 by its first values

- **Found by** an independent model's test of the repair of field types.
- **Symptom.** If the first upgraded indexer died before its first commit, a field of one number and 1,000 words became a `long`.
- **Cause.** The claim rewrote the head in the new format, and did not store that the log predates first values.
- **Fix.** Until the next commit, the head ends with the last such epoch. A replay requests samples for the indexes that exist at the end of that epoch's records.
- **Cost.** A byte in such a head. Other heads are unchanged.
- **Tests.** `claim_keeps_the_epoch_whose_log_has_no_first_values`, and `second_takeover_ignores_values_in_log.py`, which CI omits since it needs 0.4.0.
