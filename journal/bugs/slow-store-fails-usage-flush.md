# A slow store failed every usage flush

- **Found by** an independent model's test of the fix in `usage-omits-node-stopped-after-removal.md`, which caused it.
- **Symptom.** With 2.2 s of latency on the `usage` prefix and a writing client, 12 of 12 flushes got 503.
- **Cause.** A flush listed `usage/final/` and then swapped the ledger. Together they exceeded the 4 s timeout of an attempt.
- **Fix.** The listing is concurrent with the pull and the swap. Only if it has unread objects does the round collect a second time.
- **Rejected.** One attempt of 8 s: a flush that waits for a running round would still need four sequential requests.
- **Cost.** One more pull and swap when final batches appear without a topology change.
- **Test.** `tests/reproductions/slow_store_fails_usage_flush.py`.
