# A takeover accepted a log that was only partly restored

- **Found by** an independent model's test of the fix for a missing log.
- **Symptom.** Missing log objects were copied back while the nodes ran, as the error asked. 20 of 20 uncommitted writes were lost, and `verify` passed.
- **Cause.** A partly restored stream looks like a shorter one. The retrying takeover fenced it after the first slot, and committed.
- **Fix.** A takeover that finds the whole stream or a needed object missing, while its head is still current, writes a loss marker in each stripe.
  No replay passes one. The error tells the operator to delete them once the copy is complete. They are in the listing that a takeover makes anyway.
- **Rejected.** Waiting until the listing is stable fails when a copy stalls. A flag in memory is lost by a restart or a reassignment.
- **Limit.** Nodes that first start in the middle of a copy see no missing object, and cannot know that it is incomplete.
- **Cost.** Recovery from a missing log object needs that deletion. Until then the stream's other shards cannot be taken over either.
- **Tests.** `log_restore_races_with_takeover.py`, and two tests in `dunlin-indexer/tests/indexer/missing_objects.rs`.
