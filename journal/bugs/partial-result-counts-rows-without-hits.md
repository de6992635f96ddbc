# A partial result counted rows whose hits it omitted

- **Found by** an independent model's test of the core.
- **Symptom.** On 400 indexes, 375 of 382 results that timed out had the complete total, but as few as 9 of the true top 100 hits.
- **Cause.** Runs, cells and combined segments count their members before those supply their hits. A timeout or a failure in between kept the counts.
- **Fix.** An execution lists the counted tasks. If one has failed, or is unfinished and could still have a hit, the root repeats the search with `counts_each_segment`: after a timeout, in the 0.2 s that an attempt after a failed fetch gets.
- **Rejected.** No runs for searches that allow partial results: every stale search would lose them, also without a fault. Collecting the members' hits apart, and merging them with their counts:
  whichever part runs first cannot be pruned by the other's hits or total.
- **Cost.** Such a search can take 0.2 s longer, and keeps only what is cached or fast of its first attempt.
- **Test.** `partial_result_counts_no_run_whose_hits_it_lacks`.
