# Quotas did not hold while the ledger could not be written

- **Found by** an independent model's test of the known limits.
- **Symptom.** With the `usage` prefix stalled, 8.8 MB passed a storage quota of 10 KB in 45 s. A daily quota applied to each node alone.
- **Cause.** Nodes learned of sizes and of each other's counts only from a stored ledger.
- **Fix.** Once the ledger is 7 s old, a second task of the collector sums the unstored counts of keys with limits every 2 s, measures their sizes, and publishes provisional amounts. It makes no store request.
- **Rejected.** Refusing every key with a quota would stop logs because of an accounting object.
- **Cost**, from the design: new members in the pull's messages, and one more call to each node every 2 s while the ledger is overdue.
- **Test.** `quota_fails_open.py`, `daily_quota_sums_all_nodes_while_the_ledger_cannot_be_written`.
