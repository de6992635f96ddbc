# One oversized update made a bulk of valid updates time out

- **Found by** an independent model's test of the write path.
- **Symptom.** A bulk had 1,000 small updates of a 15 MB document, then one that took it past 16 MiB. On a store of 10 MB/s it got 503 after 300 s, with 378 updates applied.
- **Cause.** After an invalid result, `merge_pending_updates` merged one update at a time, so each record held three updates and a whole document.
- **Fix.** It finds the invalid update by bisection. The bulk took 9.6 s in one run.
- **Cost.** Each invalid update can cause a logarithmic number of discarded merges. As in a bulk without errors, an intermediate version that is never stored may pass the size limit.
- **Failed attempt.** Bisection alone left the timeout if the bulk alternated between two ids, since each record then ended at the second id. It now ends at the bisection's position.
- **Tests.** `oversized_update_slows_bulk.py` and `oversized_update_slows_interleaved_bulk.py`.
