# New writes were lost after the catalog's log was given up

- **Found by** an independent model's test of the remedies for lost objects.
- **Symptom.** The catalog had lost an index with its log. A running searcher still routed writes to that index, which were acknowledged and unreadable.
  An earlier head of the same epoch, whose stream had been swept, did the same.
- **Cause.** Only a head of an earlier epoch restarted the nodes.
- **Fix.** A takeover also restarts them if the current head needs the stream of the last served epoch, and that stream has no data left.
- **Limit.** Rows that other shards hold of such an index stay until they expire, and `verify` reports their unknown index.
- **Cost.** Giving up a log restarts every node.
- **Tests.** `writes_lost_after_catalog_log_is_given_up.py` and `older_head_of_same_epoch_loses_new_writes.py`.
