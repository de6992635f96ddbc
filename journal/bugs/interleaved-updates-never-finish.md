# Many small updates of large documents timed out

Found by an independent model's test of the fixes of the write path.

| 503 after 300 s for | Cause | State | Test |
|---|---|---|---|
| 8,000 updates of a 15 MB document, the first with `if_seq_no` | An already logged condition still made the owner write out every version. | Fixed: only the remaining conditions count. | `conditional_update_slows_bulk.py` |
| 20,000 updates that cycle through 10 documents of 1 MB | A record ends after 8 MiB of documents, so each update logs a whole one. | Fixed: a record extends to the end of its batch if that takes at most 64 MiB, and under a quarter of the bytes of separate records. The bulk took 1.3 s. | `interleaved_updates_never_finish.py`, `logs_each_document_of_interleaved_updates_once` |
| 140,000 updates that cycle through 70 documents of 1 MB | The same | Fixed: once a request's records have repeated 512 MiB of documents, the owner returns its remaining items, and the router sends them again, grouped by document. | `long_update_cycle_never_finishes.py`, `regrouped_updates_keep_order.py` |

- **Considered, not built:** a still larger record [stalls other tenants](../large-updates.md). Grouping every bulk would change the sequence numbers of ordinary ones.
  Log records that hold the partial documents would need a new format.
- Conditions among such updates are covered by [a later fix](conditions-slow-large-updates.md).
- **Cost** of the grouping: the returned items keep their order only for each document, and among the last items of all documents. They get another 5 minutes.
  An `if_seq_no` that predicts the number of an earlier item of the same bulk therefore gets 409: 1,440 of 2,000 updates of ten 1 MB documents did, and none of 20,000 with 1 KB documents.
  Conditions from earlier responses and external versions all held in a grouped bulk. Predictions are not exempt from grouping: consecutive numbers are not promised,
  a concurrent writer broke them without any grouping, and each of their updates would again log a whole document.
- **Cost** of the larger records: the owner's other writes queue in the log behind records of up to 64 MiB. With 5 MB/s to the store, a bulk with 60 MB took 25 s, and they got 429 meanwhile.
