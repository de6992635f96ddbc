# Cold searchers starved the log

- **Found by** [the full size](../limit-runs.md). 200 empty searchers saturated the stores within 2 s, and log writes, probes and commits timed out.
- **Cause.** Only a 503 limited a searcher's reads, and a store with saturated links sends none. Reads that timed out were hedged and repeated, so under half of a link's bytes were used.
- **Fix.** [A window of bytes in flight](../read-congestion.md) follows the store's latency. On one machine with a limited link, failed bulks fell from 5,719 to 0 of 8,280.
- **Cost.** From an idle store, a searcher's first second delivers 8% less. After the store's latency rises by 3 s, it gets two thirds of its former bytes for 20 s.
- **Not fixed.** Acknowledgements still take seconds while many searchers start. The full size has not run with the fix.
- **Test.** `congestion.rs` in `dunlin-store`. Without the windows, its links queue for over 6 s.
