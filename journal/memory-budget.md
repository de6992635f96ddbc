# One memory budget per node

## Problem

Each read bounded its own memory, by a constant or not at all. A search decoded every source before the response writer applied
`_source`, a get read sources that nobody had asked for, and a response stayed in memory until its client read it.

## Options

| Option | Verdict |
|---|---|
| Count allocations in the global allocator | It knows no tenant, cannot refuse, and costs every allocation an atomic operation. Added later for searches, by thread: `bugs/search-values-exhaust-memory.md`. |
| Wait for memory | Requests grow in steps, so two that each hold half would wait for each other. A refusal frees its part at once. |
| Stream responses | The sources of a page arrive from several nodes in one message each, so they would still be held. Built later, with batches: `streamed-responses.md`. |
| A fixed share per tenant | Wastes the node when one tenant has it alone. |
| Chosen: explicit reservations, and a share of what the other tenants leave | One lock and one hash look-up per change. |

The filter is applied on the node that decodes a source, and again by the response writer, so a source under 4 KiB takes its old path.
An `_mget` cannot know its documents' sizes in advance. The owner refuses a batch once it passes 16 MiB, and the router retries a quarter of it.

## Results

`tests/operations/measure_limits.py`: development builds, a one-core searcher with a 307 MiB budget, one run each, at a load average of 60 to 150.
The figures are peak resident MB.

| Request | 0.1.0 | With the budget |
|---|---|---|
| 3,000 documents of 1 MB, `size=10000&_source=n`: searcher | 2,999, in 11.9 s | 119, in 12.2 s |
| The same with whole sources: searcher | 3,514, a 400 after 24 s | 375, a 400 after 1.9 s |
| `_mget?_source=false`: indexer | 1,802, a 503 after 8 s | 225 (idle: 225), in 0.05 s |
| `_mget?_source=n`: indexer | 2,187, a 503, and the shard lost its owner | 267, in 21 s |
| 1,000 incompressible documents, `_source=n`: searcher, whose cache may hold 1,024 | 1,789 | 916 |
| `_field_caps` on 600,000 id-keyed lines | 1,888, a 205 MB response after 24 s | 162, a 400 after 1.1 s |
| `include_unmapped` on 3,000 indexes | 925, a 926 MB response after 14 s | 302, a 400 after 3.1 s |
| 150 clients that do not read a 21 MB page | 3,071 | 273; 140 of them get 429, and small searches succeed |

## Writes

A bulk reserves 1.5 times its body and 512 bytes per action. Logged and replayed records and tombstones are charged without a check, since admission
has bounded them. Letting the owner refuse for memory was rejected: waiting bulks would hold the share that their own batches need.

Charging in full has two consequences. A bulk within the stated limits can exceed a share, so it is admitted if half a share is free. And a tenant
can then hold more than its share, which would leave the others nothing, so that excess counts only against its own tenant.

With six tenants that send the worst bulks at once (`many-keys`), an indexer still reached 2,519 MB, one run on an idle machine. At the peaks of another run about 850 MB were
reserved and 300 MB were segments. The other 750 MB were in no counter: presumably builds, decoded messages and free pages. An estimate for each would be wrong for the next input, so an indexer
reads its resident size. What would not fit beside a full budget in three quarters of its limit is charged to the budget, and large writes wait.
Together with reserving before a large bulk is parsed, and returning free pages, three runs then peaked at 1,591, 1,584 and 1,559 MB.
The same on a searcher with a 256 MiB limit turned a permanent 400 into a 429 that never ends, so searchers do not do it.

## Not done

- Bytes from another node are reserved after they have arrived, up to 256 MiB a message, and the encoded copy of an outgoing message is not reserved.
- Request bodies and pinned chunks keep their own bounds, outside the budget. Catalog entries, with their mappings, are not counted.
- `_field_caps` lists every field before it applies `fields`, so a narrow pattern on a very wide index is refused too.
