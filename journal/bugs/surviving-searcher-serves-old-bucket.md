# A node that outlived a restore mixed two histories

- **Found by** an independent model's test of restores.
- **Symptom.** A searcher that kept running while the bucket was restored or emptied returned documents that no longer existed, even another tenant's. With all nodes paused
  across a restore, a write that was acknowledged afterwards was lost.
- **Cause.** The restored cluster issued the same epochs and segment ids again, and no node noticed that the bucket had gone back.
- **Fix.**
  - The leader record lists the last write of each earlier term, and heartbeats tell every node the newest write. A node that reads a record that does not descend from it
    executes itself again. Comparing terms or counters alone fails once the new history has overtaken the old one.
  - A log upload succeeds in any bucket. So after a pause or a store outage, an indexer holds its requests until it has read the record.
  - The cluster state has each shard's highest served epoch. An indexer that reads an older head writes a record without ancestors, which restarts every node.
    Clearing only the views would leave the cached catalog entries, with which writes go to indexes that the catalog no longer has.
  - An ownership's segment numbers start at random, so cached bytes stay right in a restore that none of this detects.
- **Cost, by design.** One more store round trip after an indexer's pause or a store outage, and then writes wait while the leader record is unreadable. Deleting that record restarts
  every node. A segment id takes about 5 more bytes in manifests and views. The leader record has format version 2.
- **Not covered.** If objects are replaced under an indexer that is not interrupted, it acknowledges writes until it notices. Preventing that needs a store request before each acknowledgement.
  An older head goes unnoticed if its later ownerships ended before a heartbeat reported them, within about 0.7 s.
- **Test.** `tests/reproductions/surviving_searcher_serves_old_bucket.py`, `tests/operations/test_backup.py`, and `buckets.rs` in `dunlin-cluster`. The simulation fails if a node ever diverges.
