# Wide searches hung after shards had moved

- **Found by** a run of `tenth` with partitions, on separate machines.
- **Symptom.** In a92478da, every search of 4,000 indexes timed out from second 255 to the end of the run, 165 s later. About 35 searchers each held 30 to 150 requests, with idle CPUs.
  It began when one indexer took over three shards while its host was slow.
- **Evidence.** The stuck searchers sent six probes per set check, so they waited for an owner. One owner had 1,000 more checks a second than its peers, and used 1.8 of its 2 cores, 0.7 more of them in the pool.
  Look-ups in 10 or 50 indexes waited 1,502 to 1,540 ms for their views, which was the timeout of a shard's locks for keys and builds.
- **Cause.** Delay created work. Once a pool job took 1.5 s, every waiting check passed the lock and queued its own copy. The queue then outlasted an advance, which made each result outdated, so each check queued another.
  A cancelled check also discarded its job's result. The backlog sustained itself at the ordinary rate of searches.
- **Wrong guesses.** The node's queue of large checks was not involved: a shard had about 85 indexes. A failed check does not drop the cached view. The owner looked idle because its machine had 8 cores.
- **Fix.** The two locks and their timeouts are gone. An index is in at most one job for keys and one batch of builds, which runs in its own task and which other checks await (`shard/shared_jobs.rs`).
  Ordinary views of over 16 written indexes had the same duplicate builds, and share them too.
- **Test.** `set_checks_recover_after_a_stall_of_the_pool`: 30 checks a second of 40 written indexes, jobs of 40 ms, and one stall of 4 s. Without the fix, later checks reach their timeout of 20 s. With it, each takes under 0.5 s.
- **Cost.** One task and two hash table operations per index for each job. A check can wait for one job that another tenant's search of the same index has queued.
- **Not explained.** In 9b7ab110, both replicas of two partitions answered no search for 40 s, with the store idle.
