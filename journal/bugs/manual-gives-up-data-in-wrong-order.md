# The manual's steps to give up a shard or a log were wrong

- **Found by** an independent model that followed `docs/storage.md`.
- **A shard.** "Stop its owner" moves the shard to another indexer, which acknowledged 100 writes after the procedure and lost them, in 5 of 5 runs. The manual now stops every indexer.
- **A log.** With the loss markers deleted first, the next attempt at a takeover wrote them again, in 4 of 4 runs. They now go last.
- **Cost.** Giving up a shard stops all writes meanwhile. Nothing in the product enforces these steps.
- **Tests.** `given_up_shard_loses_later_writes.py` and `log_given_up_in_documented_order_stays_blocked.py` follow the corrected steps. CI omits them, since they depend on timing.
