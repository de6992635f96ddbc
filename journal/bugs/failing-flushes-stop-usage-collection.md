# Repeated flushes stopped usage collection while LIST failed

- **Found by** an independent model's test of the fix in `usage-omits-node-stopped-after-removal.md`, which caused it.
- **Symptom.** The store failed only LIST requests, and a client repeated its flush after each 503. A bulk was not counted after 40 s.
- **Cause.** A flush's round returned the listing's error before the swap. A flush was always queued, so no regular round ran.
- **Fix.** The listing is concurrent with the swap and has a timeout of 4 s. Its error fails only the flush.
- **Twin.** After a topology change or a reload of the ledger, a failed listing kept all counts in memory, since pruning needs it. That round now swaps the ledger without pruning. `new_collector_stores_counts_while_listings_fail` tests it.
- **Cost.** See `slow-store-fails-usage-flush.md`, which has the same fix.
- **Test.** `tests/reproductions/failing_flushes_stop_usage_collection.py`.
