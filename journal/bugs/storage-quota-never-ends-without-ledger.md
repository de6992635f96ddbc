# A storage quota did not end while the ledger was unreadable

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** After a restart of the collector, a key got 429 long after its only index was deleted.
- **Cause.** The provisional amounts listed only keys near a limit in the collector's empty ledger, so nodes kept their old table.
- **Fix.** They list every key whose size was measured.
- **Test.** `storage_quota_never_ends_without_ledger.py`. They are larger by those keys, and only during such an outage.
