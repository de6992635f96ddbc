# The log could not tell a slow upload from a hung one

Found by an independent model's test of the fixes for a store with little bandwidth.

| Case | Before | After, in two runs |
|---|---|---|
| 4 MB at 170 KB/s, with three indexers | The owner lost its shards, and the bulk got 503 | 200 after 87 s, with no takeover |
| 2 MB at 100 KB/s | 503 after 62 s | 200 after 85 s |
| One indexer's uploads hang during a bulk of 40 MB | Small writes failed for up to 102 s | 23 s |

- **Cause.** The only evidence was a timeout that grows with the upload's length. A bulk's wait also assumed that its upload had the whole bandwidth.
- **Fix.** An upload of 64 KiB or more that runs for 3 s sends a probe of 20 KiB to its prefix. That result counts in place of its first timeout. After a successful probe a bulk waits six times as long.
- **Cost.** One more PUT for each such upload. It also caused [a regression](hung-large-uploads-delay-ejection.md).
- **Tests.** `reports_hung_uploads_within_25_seconds_and_slow_ones_never`, `waits_for_an_upload_that_shares_a_low_bandwidth_with_its_repeats`.
