# Usage missed stored lines, and counted lines that were never stored

- **Found by** independent models' tests of the known limits and of quotas.
- **Symptom.** A bulk that got 503 and was stored counted nothing. After a disconnect, a bulk counted for no index, and in full for its key even if it was refused, so retries in a store stall used up a daily quota.
- **Cause.** The receiving node counted from the response, which neither request has.
- **Fix.** The router counts each shard's batch. For one in doubt, a background task asks the owner for the outcomes that it keeps for deduplication, which survive a failover.
- **Rejected.** Counting on the owner loses the writes that a successor replays. Finishing a cancelled write stores lines that its client is already sending again.
- **Cost**, from the design: a new message, one call a second for each batch in doubt, and outcomes that the owner keeps about 9 s longer.
- **Test.** `usage_misses_stored_lines.py`, `store_stall_consumes_daily_quota.py`.
