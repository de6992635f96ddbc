# Cold searchers starve the log (open)

- **Found by** [the full size](../limit-runs.md). 200 empty searchers saturated the stores within 2 s, and log writes, probes and commits timed out.
- **Cause.** Only a 503 limited a searcher's reads, and a store with saturated links sends none. Reads that timed out were hedged and repeated, so under half of a link's bytes were used.
- **Failed attempt,** ae83dcce. [A window of bytes in flight](../read-congestion.md) followed the store's latency. On one machine with a limited link, failed bulks fell from 5,719 to 0 of 8,280.
  An independent test found that it delayed ordinary uncached searches from 1 s to 14 s, so it was undone.
- **Test.** `run_surge_namespaces.py --store-link-megabytes 40`, with the options in that entry.
