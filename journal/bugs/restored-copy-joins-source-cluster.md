# A cluster on a copy of a bucket joined the original

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** In a restore drill, the copy's indexer got shards of the original and logged their writes in the copy: about 110 of 500 acknowledged writes were lost.
  The same happened with a copy of a running cluster, and after `cp -r` of a running `dunlin dev` directory.
- **Cause.** A node followed whichever leader its leader record named, and the copy's record named the original's.
- **Fix.** Before its first heartbeat, a node asks that leader for a new write of the record, and must then read it from its own bucket. Concurrent
  nodes share one write. An indexer or a coordinator also writes an object to each store, which the leader must find. That rules out a replica with little lag, and a list with a copy of one store.
  A searcher writes nothing. Later leaders need no proof, since their records descend from the first.
- **Rejected.** An id in the bucket is copied with it. A URL changes when a bucket is moved or reached through a proxy. Merely seeing the record change
  is fooled by a copy that arrives while the node waits.
- **Cost, by design.** A starting searcher needs two more store round trips, and an indexer or a coordinator three. No node can join while the leader cannot write its record.
  Requests and elections are unchanged.
- **Not covered.** A searcher on a replica that lags by less than a round trip joins the original. It only reads, and gets an error for an object that the replica lacks.
  A cluster on copies of some stores, including that of `meta/`, and on the originals of the others is not detected.
- **Test.** `tests/reproductions/restored_copy_joins_source_cluster.py`, `tests/operations/test_backup.py`, and `buckets.rs` in `dunlin-cluster`.
  In one run of `dunlin dev` on a `cp -r` copy, both clusters kept their 7 nodes, and a `DELETE` on the copy left the original's index.
