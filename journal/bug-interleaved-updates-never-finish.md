# Many small updates of large documents timed out

Found by an independent model's test of the fixes of the write path. It is partly open.

| 503 after 300 s for | Cause | State | Test |
|---|---|---|---|
| 8,000 updates of a 15 MB document, the first with `if_seq_no` | An already logged condition still made the owner write out every version. | Fixed: only the remaining conditions count. | `conditional_update_slows_bulk.py` |
| 20,000 updates that cycle through 10 documents of 1 MB | A record ends after 8 MiB of documents, so each update logs a whole one. | Open | `interleaved_updates_never_finish.py` |

- **Considered, not built:** a larger record only moves the threshold. Grouping a bulk's updates by document would make them durable and visible out of order.
  A fix needs log records that hold the partial documents, and so a new format.
- **Also open,** by the code: the updates before a document's last condition are still merged one at a time.
- **Cost** of the fix: none known.
