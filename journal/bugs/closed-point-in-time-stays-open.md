# A point in time answered after its DELETE or its 404

- **Found by** an independent model's test of scrolls under faults.
- **Symptom.** A scroll and a point in time returned 200 after a successful DELETE that had not reached one holder. They also did after a 404, if the node that gave it restarted before the paused holders resumed.
- **Cause.** The end was recorded only in the memory of the nodes that were reached.
- **Fix.** The context's catalog record decides. It is deleted before a DELETE or a 404 is answered, and each page reads it first. The snapshot is kept alive during that wait.
- **Rejected.** Failing the DELETE while a holder is silent: the holder may never return, and a replacement need not be known.
- **Cost.** One catalog read for each page. A page waits through the catalog's failover, and gets 503 while the catalog is down.
  A search with `allow_partial_search_results` waits at most 500 ms for the catalog, and then relies on the holders as before.
- **Test.** `tests/reproductions/closed_point_in_time_stays_open.py`, also with `--lost`.
