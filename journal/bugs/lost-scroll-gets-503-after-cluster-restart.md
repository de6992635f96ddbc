# A lost scroll gets 503 after a restart of the cluster (open)

- **Found by** an independent model's test of the core.
- **Symptom.** After every node restarted, a scroll got 503 instead of 404, once for 46 s. 0.3.0 answers 404 at once.
- **Cause**, from the code: a new leader waits 30 s before it counts an absent holder as gone.
- **No fix was tried.** Until then the holder may only be cut off, and a 404 must mean that the scroll is certainly gone.
- **Test.** `lost_scroll_gets_503_after_cluster_restart.py`, expected to fail.
