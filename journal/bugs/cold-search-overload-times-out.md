# An overload of cold searches ended in timeouts

- **Found by** a model's test of a lead on admission.
- **Symptom.** Of 600 searches of uncached indexes, on a store that allows 20 reads a second, 499 reached the client's 10 s and none got 429.
- **Cause.** Admission measures CPU time, and a burst is admitted before any read is throttled. The reads of searches that had ended also stayed queued.
- **Fix.** A search whose round has waited 2 s, while a prefix of it is throttled or has queued reads, is admitted a second time: 24 searches of one tenant pass, and the others get 429.
  The requests of a search share an id and count once, so a single scan always passes. On such a prefix, a load without a waiter is cancelled.
  In seven runs, 89 to 101 searches were answered and all others got 429. One search of all 600 indexes still succeeded, in 18 s.
- **Cost.** The protocol changed. On a saturated store, some searches get 429 that a client without a timeout would have had answered, and a search that times out no longer fills the cache afterwards.
- **Not covered.** A searcher sees only its own reads, so it refuses no search that [waits for a saturated parent](cold-searches-time-out-behind-parent.md) in the fill tree.
- **Tests.** `cold_search_overload_times_out.py`, `counts_each_search_once_and_leaves_capacity_for_other_tenants`.

An independent model's test of that fix found two faults:

| Symptom | Fix | Result |
|---|---|---|
| Of 100 identical searches, up to 76 got 429, which saved no read. | A search counts together with the one that started most of its pending loads. Deciding that at the start of the round failed 11 of 18 runs. | `identical_cold_searches_get_429.py` passed 30 of 30 runs. |
| Admitted searches took up to 16 s, since the node's paced reads fell to about 3 a second. | While reads are paced, the limit is a third: 8 searches of one tenant. | In 32 runs, at least 40 searches were answered, all within 8 s. |
