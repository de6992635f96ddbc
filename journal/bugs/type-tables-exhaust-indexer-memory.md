# Tables of field types exhausted an indexer's memory

- **Found by** an independent model's test of 0.5.0 (`first_values_exhaust_indexer_memory`, `first_values_exceed_memory_limit`).
- **Symptom.** 3,000 documents of 37 KB ended an indexer at every restart, and a wildcard search exceeded the limit of a message.
- **Cause.** Each index and shard could hold 1 MB of paths, in no budget.
- **Fix.** Tables count against their key's share of a budget, and a takeover shortens the largest of 0.5.0. See [one-type-per-field.md](../one-type-per-field.md).
- **Test.** `wide_indexes_of_one_tenant_use_only_its_share_of_memory`, `test_upgrade_shortens_only_the_largest_tables_of_types`.
