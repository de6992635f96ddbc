# A scroll read a deleted index

- **Found by** an independent model's test of reads.
- **Symptom.** A scroll and a point in time returned hits after the deletion of their index was acknowledged, and kept its objects.
- **Cause.** Nothing checked the indexes of a pinned snapshot.
- **Fix.** Each page, and each lease renewal, asks the first shard of each index, as a search would. A deletion closes the point in time, which then gets 404. The snapshots of streamed searches and `_delete_by_query` are exempt, since those requests began before the deletion.
- **Cost**, by design: one view check for each page without a read lease. A page now waits through a failover of those shards, and gets 503 in a store outage even if its bytes are cached, unless it [allows partial results](point-in-time-ignores-partial-results-in-outage.md).
- **Test.** `tests/reproductions/scroll_reads_deleted_index.py`.
