# Wide searches hang after shards have moved

**Open.** It is a regression of the searches by partition, or of the loads behind them, and has no test yet.

- **Found by** two of three runs of `tenth` with partitions, on separate machines.
- **Symptom.** In a92478da, every search of 4,000 indexes timed out from second 255 to the end of the run, 165 s later, while other searches were answered. Each waited over 10 s for one leaf.
  It began while slow indexers gave up about 20 shards. In 9b7ab110, both replicas of two partitions answered no search of an hour for 40 s, with the store idle, and then recovered.
- **Cause.** Unknown. A view gives up after 8 s, so the wait is probably a load that others share and that never ends. The first case preceded the reads of adjacent chunks and the deferred reads of wide searches.
- **Next.** Run wide searches on `run_surge_namespaces.py` while indexers are paused and their shards move, and list a stuck leaf's pending loads.
