# Failed connections prolonged the wait for a silent searcher

- **Found by** CI: `standby_samples_searchers_in_tied_partition.py` exceeded its 4.0 s in about one run of ten. 0.5.0 has the same code.
- **Cause.** A search tries four roots, and its fallbacks have consecutive ids, as the script's isolated searchers do. With all four silent, it waits `ABANDON_DELAY` and then chooses again.
  But each attempt that failed restarted that delay. Three had no connection and failed after 1.5 s, so the search waited for the fourth until 3.6 to 3.9 s.
- **Fix.** `run_hedged` keeps the start of the silence when an attempt fails. The search chooses again after 2.5 s, before the shards are served. No timeout has changed.
- **Cost.** A call whose candidates are all silent ends up to 1.5 s sooner, as it always did when each had a connection.
- **Test.** `failed_connections_do_not_prolong_the_wait_for_a_silent_root` in `dunlin-searcher`. Without the fix its search takes 4,001 ms of simulated time.

## Where the time goes

From the nodes' logs of 58 runs of that partition before the fix, on a loaded machine. Times count from the partition.

| Step | Ends at | Varies with |
|---|---|---|
| The leader removes the indexer | 0.81 to 1.01 s | The age of its last heartbeat |
| Seal, 1.1 times the 1.8 s lease. Fences, replay and swap run meanwhile. | 2.90 to 3.27 s | The store's 50 to 300 ms for the seal |
| The search reads committed segments that the new owner lacks | Mostly under 0.35 s later | One round of store reads |

That gave 3.08 to 3.56 s in 49 runs. Seven took 3.84 to 4.15 s although their shards were served in time. In the two others, slow store requests delayed the claims, and the search took 4.02 and 5.36 s.

| Alternating runs, five at a time, the store in memory | Runs | Median | Two slowest |
|---|--:|--:|--:|
| Before | 35 | 3.25 s | 3.95, 4.08 s |
| After | 35 | 3.27 s | 3.47, 3.49 s |

Six of the runs after the fix chose again at 2.5 s.

We first suspected a stalled store read after the takeover. The slow-search log disproved that: the root that answered had been called only at 3.6 to 3.9 s.

## Not changed

With the leader on the indexer's side (`leader_and_one_of_two_indexers_partition.py`), the election moves the removal to 1.2 to 1.4 s, and 39 of 42 runs took 3.42 to 3.88 s.
The other three took 4.3 to 5.8 s. They were among the first six, which started together on a loaded machine with the store on its shared disk, and their replays took over 1.2 s instead of 0.7 s.
Only the last round of reads looks avoidable there. That needs the searchers to load segments during the lease, which is a new mechanism.
