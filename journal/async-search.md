# Async search and profiles

## Problem

A search of weeks can take minutes. Clients and proxies time out first, the disconnection cancels it, and nothing shows its progress or its cost.
No option below was timed: they were chosen by what they guarantee.

## Where the state is

| Option | For | Against |
|---|---|---|
| In the catalog, like the records of scrolls | Outlives any node | Results of megabytes and a write per progress report would go through shard 0's log and manifest. |
| Objects in the store | Outlives any node | Query results in the bucket need garbage collection and erasure. A running search is still lost with its node. |
| On the root | No report is sent | Hedges and retries change the root, and the root cannot write Elasticsearch's JSON. |
| In the memory of the node that received it | The whole path of `_search` applies unchanged: privileges, sessions, retries, metering | It is lost with that node, in a scale-in too. |

We chose the last, since a result can be computed again. The id is signed for its key, as a scroll's is, and names the node. Entries are charged to the node's memory budget and to one of a quarter of its size, so that stored results cannot starve searches.

## Progress and preliminary results

| Option | Against |
|---|---|
| Separate searches of time slices | Final aggregations, such as percentiles and top terms, cannot be merged, and the slices would read different views. |
| Read the root's state when a client polls | A leaf answers once, at its end. With three searchers there would be three steps, all late. |
| Leaves stream results | It changes every leaf call for a rare request. |
| The root runs the segments in batches | Each batch waits for its slowest leaf. |

We chose batches. They merge into one execution, so the final result is that of `_search`. A batch doubles while it takes under a second, so a short search has at most seven, unless it has over 16,000 segments.
A long one keeps one to two seconds of work in progress, which also limits its share of the store.

A preliminary response has no hits, as in Elasticsearch, so it needs no fetch. Passes of derived requests, for scores or large `terms`, report only their progress.

## Profiles

Elasticsearch's profile describes Lucene's queries by shard, which says nothing here. The phases were already measured for the slow log. The counts are in each request's limits, and leaves return theirs with their result.
They are kept for every search, at one uncontended lock per segment and about ten bytes per leaf response, so profiling does not change how a search runs.
