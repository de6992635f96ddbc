# Many small updates of large documents timed out

Found by an independent model's test of the fixes of the write path. It is partly open.

| 503 after 300 s for | Cause | State | Test |
|---|---|---|---|
| 8,000 updates of a 15 MB document, the first with `if_seq_no` | An already logged condition still made the owner write out every version. | Fixed: only the remaining conditions count. | `conditional_update_slows_bulk.py` |
| 20,000 updates that cycle through 10 documents of 1 MB | A record ends after 8 MiB of documents, so each update logs a whole one. | Fixed: a record extends to the end of its batch if that takes at most 64 MiB, and under a quarter of the bytes of separate records. The bulk took 1.3 s. | `interleaved_updates_never_finish.py`, `logs_each_document_of_interleaved_updates_once` |
| 140,000 updates that cycle through 70 documents of 1 MB | The same | Open | `long_update_cycle_never_finishes.py` |

- **Considered, not built:** a still larger record [stalls other tenants](large-updates.md). Grouping a bulk's updates by document would make them durable and visible out of order.
  A fix needs log records that hold the partial documents, and so a new format.
- **Also open,** by the code: the updates before a document's last condition are still merged one at a time, and no record extends before a batch's last condition.
- **Cost** of the fix: the owner's other writes queue in the log behind records of up to 64 MiB. With 5 MB/s to the store, a bulk with 60 MB took 25 s, and they got 429 meanwhile.
