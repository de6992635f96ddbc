# Disturbances and costs in the surge benchmark

**Problem.** The failures at size (a slow indexer, a saturated part of the store, costs that grow with the cluster) were found by accident, in runs that
could not be repeated. Bytes per line came from network counters, which do not say which message carries them. One run ended with no report, because its audit hung.

| Decision | Rejected | Why |
|---|---|---|
| Count RPC bytes where a message is queued, by method | Counting on the socket | A write holds many methods. The cost is that TLS overhead is missing, and a large request that is cancelled counts in full. |
| The narrow store paces request bodies in 16 KB turns | A delay computed from `Content-Length` | With one queue of whole requests, a log object would wait behind every merge, which no link does. |
| Its rate is half of each service's last 30 s | A fixed rate | A version that sends fewer bytes would otherwise pass without being limited. So goodput does not compare across versions in lines per second. |
| The slow prefix is the busiest of its kind | Always `log-0` | Two indexers use at most two of the four log prefixes, so the fault would often miss. |
| A slow request takes effect after its delay | Before it | A write that lands 20 s after its client gave up is the harder case. |
| Sticky clients take turns on their connections | Reusing the newest connection | At 100 searches a second and 10 ms, that puts all load on one or two nodes even before the surge. |
| Each generator polls `/_ready` less often beyond four generators | One poller that tells the others | It needs a channel between generators. A node gets at most 16 polls a second, and `tenth` is unchanged. Past 24 generators the interval exceeds the 1.5 s for which a draining node keeps serving. |

These options were reasoned about, not measured against each other. `one-limit` is approximate on several blob services: one cannot use another's spare share.
`--accept-encoding` is off by default, so that runs compare with those of versions that could not compress.

**First runs.** One `smoke` run each at `--time-scale 0.15`, with a debug build on a busy machine, so only counts and large effects mean anything. No checked answer was wrong.

| Run | Effect |
|---|---|
| `slow-nodes` | Search p99 2.1 s and bulk p99 3.3 s in the first window; nothing failed |
| `slow-log-prefix` | 1,869 searches and 1,247 bulks failed |
| `slow-data-prefix` | Nothing failed in its 31 s |
| `narrow-store` | Goodput was 28% of what the limit allowed, over 4.5 s |
| `stalls`, with `--accept-encoding` | Acknowledgement p99 938 ms; bulk responses were 42 bytes a line, against 209 |
| `sticky-clients`, `one-limit` | None visible. `smoke` is far below the shared limit, so only a unit test has reached it. |
