# Empty buckets of `terms` with `min_doc_count: 0`

**Problem.** An alert on a silent host needs a bucket with a count of 0. Dunlin listed only the terms in the query's time range, so a host that had stopped before
the range had no bucket, and its alert never fired. OpenSearch lists every term in the shards' dictionaries. The input case is from Grafana's issue tracker.

| Option | Cost | Result |
|---|---|---|
| Keep the time range as an ordinary clause, so that no segment is pruned | The range becomes part of every segment's cache key, so each refresh of a dashboard reads the whole retention again. | Not built |
| A second search in the API layer | It reads another snapshot than the counts. | Not built |
| A pass on the root, over all segments of the same snapshot | One more round trip, views of all times, and no search by shard. The pass has no query, so its cache keys are equal for all time ranges. | Chosen |

- Empty buckets differ only in their key. With an order by descending count or by key, the pass returns only `size` keys. Any other order needs all keys, and gets 400 above 65,536.
- A cold pass reads one column of every segment, so it is refused above 10^9 rows. That is an estimated 0.2 s of CPU at the 0.2 ms per million rows of a cached scan. The pass itself was not timed.
- A search without a time bound needs no extra pass.
- Unlike in OpenSearch, terms of deleted rows are never listed.

Test: `lists_terms_outside_the_time_range` in `crates/dunlin/tests/api/aggregations.rs`.
