# Five kinds of memory were outside every bound

- **Found by** the memory budget's own list of omissions, and reproduced by an independent model.
- **Test.** `tests/reproductions/memory_exceeds_limit.py`, `large_request_is_refused_while_others_fill_the_budget`. The peaks are MiB, of development builds on a busy machine.

| Case, limit | Cause | Fix | Before | After |
|---|---|---|---|---|
| 9 M columns, 512 | Every blocked segment held its decoded footer. | A blocked job drops a reader of over 1 MiB. The caches of footers and views shrink with the limit. | 615 | 377 |
| Distinct mappings, 256 | The catalog cache kept 384 MiB on any node. | It keeps at most two thirds of the budget's size. | over 256 | 76 |
| Templates, 1,024 | They were not counted. | Templates and policies count in the cluster's limit on definitions. Only growth is refused, so stored ones load. | 1,284 | 413 |
| Slow bodies, 256 | They had 256 MiB on any node. | They get the budget's size, from 128 to 256 MiB. | 301 | 174 |
| 80 MiB bulks from 8 peers, 512 | A message was unbounded until it had arrived. | Its first fragment gives its size. One of over 4 MiB is discarded and refused while memory is short. A small indexer releases free pages earlier. | 666 | 451 to 496 |

- **Cost.** The search of 9 M columns gets 400 on that searcher, since one footer exceeds its share; a default one-core searcher answers it. On that indexer, one of 8 consecutive 80 MiB bulks got 429.
  A one-core searcher caches 205 MiB of mappings instead of 384. The RPC frames changed.
- **Failed attempts**, for the bulks. Bounding only the messages peaked at 514 to 629. A shorter purge delay changed nothing. A stricter test of the node's budget refused every bulk, since free pages count as resident.
- **Not done.** A response from a peer is still reserved only after it has arrived.
