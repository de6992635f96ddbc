# An upgrade expired lines before it lengthened their retention

- **Found by** an independent model's test of upgrades. Release 0.3.0 would have expired the same lines.
- **Symptom.** `_settings` reported 9 days, but all 500 lines that were past the old retention of 10 s were deleted. Shard 0 had opened a few seconds after the others.
- **Cause.** A shard requests a redelivery before its first expiry round. The catalog answered before the upgrade's batch was durable, and compared only current versions, while the longer retention was a pending one.
- **Fix.** A redelivery waits for the upgrade's batch, and includes pending versions.
- **Cost.** After an upgrade, a shard's first expiry round waits for up to two log writes. A new owner may log a pending version twice.
- **Failed attempts.** None.
- **Test.** `redelivery_succeeds_only_once_the_shard_has_logged_an_upgraded_retention` in `crates/dunlin-catalog/tests/catalog/deliveries.rs`.
