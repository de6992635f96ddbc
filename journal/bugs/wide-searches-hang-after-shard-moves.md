# Wide searches hang after shards have moved

**Open.** It is a regression of the searches by partition, or of the loads behind them, and has no test yet.

- **Found by** two of three runs of `tenth` with partitions, on separate machines.
- **Symptom.** In a92478da, every search of 4,000 indexes timed out from second 255 to the end of the run, 165 s later, while other searches were answered. About 35 searchers each held 30 to 150 requests; the four with the most used under 0.4 cores.
  It began after slow indexers had given up about 35 shards in 90 s. In 9b7ab110, both replicas of two partitions answered no search of an hour for 40 s, with the store idle, and then recovered.
- **Cause.** Unknown. So many stuck searchers suggest a common wait, such as an owner's queue of large set checks: a failed check drops the cached view, so the next one is larger. Another suspect is a shared load that never ends. The first case preceded the reads of adjacent chunks and the deferred reads of wide searches.
- **Next.** Run wide searches on `run_surge_namespaces.py` while indexers are paused and their shards move, and list what a stuck leaf waits for.
