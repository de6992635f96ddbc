# A lost scroll gets 503 after a restart of the cluster (open)

- **Found by** an independent model's test of the core.
- **Symptom.** After every node restarted, a scroll got 503 instead of 404, once for 46 s. 0.3.0 answers 404 at once.
- **Cause**, from the code: a new leader waits 30 s before it counts an absent holder as gone.
- **Why it stays.** A 404 must mean that the scroll is certainly gone. The evidence that serves async searches, another process at the holder's address, does not suffice: a holder that drains
  hands its copy to a searcher that the id does not name. A new leader cannot tell a full restart from a restart beside a partition that hides that searcher.
- **What would fix it.** The leader record could list the searchers' addresses, so that a new leader knows when all were replaced. That changes a stored format and adds a write per join, to shorten a retryable error. It was not built.
- **Test.** `lost_scroll_gets_503_after_cluster_restart.py`, expected to fail.
