# A running collector never rewrote a deleted ledger marker

- **Found by** an independent model's review of the fix for a lost ledger.
- **Symptom.** After the counts were restarted as the manual says, a later loss of the ledger would have gone unnoticed.
- **Cause.** A collector wrote `meta/ledger-marker` once per process.
- **Fix.** It also writes it after creating a ledger, and after a swap if its last write was 5 minutes ago or more.
- **Cost.** One PUT per 5 minutes with usage.
- **Test.** `running_collector_rewrites_a_deleted_ledger_marker` in `dunlin-usage`.
