# A shard kept an old retention after its log was given up

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** `_settings` said 400 days, and committed lines expired after the earlier 60 s.
- **Cause.** The change was in the lost log, and the catalog sends a change only until it is confirmed once. An older head has the same effect.
- **Fix.** Before an ownership's first expiry, the owner reports its versions to the catalog, which sends the missing changes again.
- **Cost**, from the design: one request for each ownership, and no expiry on a new owner while the catalog is unavailable.
- **Test.** `shard_keeps_old_retention_after_log_is_given_up.py`.
