# A change of `logs-*` got 404 while one match was being deleted

- **Found by** an independent model's test of the core.
- **Symptom.** Changes of settings, mappings and aliases got `no such index [UUID]`, and applied to no index.
- **Cause.** The wildcard was resolved before the deletion, and the transaction ran after it.
- **Fix.** The transaction skips an index that is gone, which orders the change before that deletion. An alias addition whose indexes are all gone still gets 404.
- **Test.** `wildcard_change_gets_404_during_deletion.py`. No cost.
