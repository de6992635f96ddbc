# A usage table lacked lines after a flush

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** During a rolling restart, the table had 2,445 of 2,461 lines that a flush had confirmed.
- **Cause.** From the code: the new collector read the ledger before the old one's last swap, and answered from that copy.
- **Fix.** Until its own first swap, which excludes such a write, a collector reads the ledger for each table.
- **Cost**, from the design: one store read for each table on a cluster that has been idle since the collector moved.
- **Test.** `usage_table_is_stale_after_flush.py`.
