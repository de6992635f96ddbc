# An indexer whose uploads failed kept its shards

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With 403 for every PUT of one indexer, its shards refused writes for as long as that lasted, with green health.
- **Cause.** Only the probes of the seal marker, which are reads, decided whether an indexer reaches the store.
- **Fix.** The log records each upload's outcome. Errors and timeouts in both stripes that span 3 s without a success count as losing the store.
  The verdict passes to the node's next stream, which uploads empty slots until one succeeds. An indexer also tests its uploads while a claim is overdue.
- **Against needless moves.** Slow and throttled uploads do not count. The other indexers test their own uploads, and shards move only if one succeeds,
  since a successor that cannot write cannot serve reads either. An empty slot may pass where a large one fails, so a relapse delays the return by 1 to 64 minutes.
- **Rejected.** The age of the oldest unconfirmed record also grows on a saturated network, where a move adds load.
- **Cost, by design.** Up to 2.5 empty slots a second per indexer while uploads are in doubt. Uploads that hang take their 10 s timeout to count.
- **Later.** [Failures of only data or head uploads](indexer-without-data-uploads-keeps-shards.md) count too.
- **Test.** `tests/reproductions/indexer_without_uploads_keeps_shards.py`, the scenario `uploads-fail`, `upload_health.rs` in `dunlin-log` and `lasting_faults.rs` in `dunlin-cluster`.
