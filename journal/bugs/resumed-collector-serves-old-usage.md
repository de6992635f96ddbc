# A usage table was stale after a pause, or failed in an outage

- **Found by** independent models' tests of the operator's tools.
- **Symptom.** A collector that resumed after 6 s omitted lines that another node's table had shown. On a cluster that had been idle since its collector started, tables got 503 while `usage/` stalled.
- **Cause.** A collector answered from memory once it had swapped the ledger, even if it was deposed. An idle one never swapped.
- **Fix.** Every table reads the ledger. After 3 s without an answer it is served from memory, if the node has swapped, has a leader and still is the collector. A collector swaps in its first round.
- **Limit.** Tables still fail in a longer outage once a swap has failed, and when they need the catalog.
- **Cost,** by design: one store read for each table, and one swap for each new collector. With the `cloud` profile, an independent model measured 0.18 s for one client and 3.0 s for 100, against 0.5 and 13 ms.
- **Tests.** `deposed_collector_shows_the_counts_of_its_successor` and `collector_of_an_idle_cluster_answers_in_a_store_outage` in `dunlin-usage`.
