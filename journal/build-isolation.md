# Builds of one tenant, and searches of another

## The problem

Running the limit scenarios beside a second tenant showed what they had hidden alone. Three 30 MiB bulks with 2,000-byte paths take over 20 s to
build. Once their tenant searched them, the other tenant's searches of that shard waited 7 s for a view (`view_ms` in the slow log). There were three
queues in which one tenant waited for another:

1. An advance built every searched index before it raised the shard's visible sequence number, and views waited once that was 2 s old.
2. The foreground pool had one thread per core and one queue. Two builds of 16 MiB filled a two-core indexer for seconds.
3. One permit for background builds was held for an index's whole backlog.

## Options

| Option | Verdict |
|---|---|
| Send builds over a size to the background pool | Cost per byte varies from 2 to over 200 ns, so no size separates them. A hot index's ordinary builds would queue behind merges. Not built. |
| Estimate each index's cost from its last build | Wrong for the first expensive bulk, and wall time rises under contention, which would demote more builds. Not built. |
| Time out every advance | On a saturated node every index is late, so each would stay one advance behind and its searches would fail instead of being slow. |
| Chosen: time out only for another tenant's sake, and give tenants shares of the threads | Needs no estimate. With one tenant, as without API keys, nothing changes. |

The pool has two threads per core, and a tenant runs on at most half of those that the others leave. The operating system divides the cores.
An index's tenant is that of its last write, and is not stored. After 500 ms an advance continues without the late builds if another tenant
is searching the shard. They publish themselves afterwards, exactly as a refresh on demand does.

More threads allow more builds at once. A build of over 2 MiB therefore waits for 16 times its size in a pool of three eighths of the uncached memory.
Reserving that worst case from the request budget was rejected: ordinary builds need a fraction of it, and bulks would be refused for memory that nobody uses.

## Results

`tests/operations/measure_limits.py` on idle 8-core machines, one run each, with the writing tenant searching its index every second. The
cells have the other tenant's search p99 and failed requests. The pool and the timeout were measured together, since either alone leaves a queue.

| Scenario | With only [bounded batches](large-bulks.md) | With this too |
|---|---|---|
| `ids-as-keys` | 2,495 ms; 0 | 32 ms; 0 |
| `long-paths` | 66 of 2,007 failed | 15 ms; 0 |

## What remains

- Two indexes of one tenant still wait for each other, and so do all indexes of a cluster without API keys.
- Replayed rows belong to no tenant until their index is written again.
- A commit waits for every build of its shard, so a long build delays the truncation of other tenants' logs.
- A build's time follows the expanded length of its paths, which is up to 128 times the source. That tenant's own searches time out meanwhile.
