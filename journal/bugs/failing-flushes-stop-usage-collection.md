# Repeated flushes stopped usage collection while LIST failed

- **Found by** an independent model's test of the fix in `usage-omits-node-stopped-after-removal.md`, which caused it.
- **Symptom.** The store failed only LIST requests, and a client repeated its flush after each 503. A bulk was not counted after 40 s.
- **Cause.** A flush's round returned the listing's error before the swap. A flush was always queued, so no regular round ran.
- **Fix.** The listing is concurrent with the swap and has a timeout of 4 s. Its error fails only the flush.
- **Unchanged.** After a topology change or a reload of the ledger, the listing still precedes the swap, since pruning needs it. Until it succeeds, counts stay in the nodes' memory.
- **Cost.** See `slow-store-fails-usage-flush.md`, which has the same fix.
- **Test.** `tests/reproductions/failing_flushes_stop_usage_collection.py`.
