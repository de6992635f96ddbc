# Checking answers when several generators write one index

**Problem.** `hot-index` sends 306,000 lines/s to one index. That is about 170 MB/s, more than one generator's link carries. But the oracle
needs a service's ledger of attempts and acknowledgements, and each generator has only its own.

| Option | Checks | Cost |
|---|---|---|
| Generators exchange ledgers | Any answer | A protocol between generators, with its own delays and failures |
| Assume that the others' bulks were acknowledged once and in time | Any answer, until the first retry or refusal | False violations in exactly the runs that matter |
| Treat the others' lines as possible but not required | Hits; counts only within a factor of the generator count | A lost line passes |
| **24 deployments in one index, each with its own ledger and label** | Exact, for searches that filter on the label | Unfiltered searches are not checked |

Only the last was built. One search in 53 has the filter, which makes it cheaper than the others; that share is too small to move a p99 much. Probes and the audit always have it,
so every acknowledged line is counted. A defect that shows only without any filter is left to the other profiles.

Two settings are our reading of "the hottest service of `curlew`". Its line rate rises fivefold with the ramp, so the indexer CPU that searches add cannot be
separated and is not reported. Its search rate rises 7.5 times, as the tier does; in `curlew` that service starts from about 60 searches/s.
