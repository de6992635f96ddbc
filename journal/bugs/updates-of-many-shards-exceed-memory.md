# One bulk of updates on many shards takes an indexer past its limit (open)

- **Found by** an independent model's test of the memory fixes: `updates_of_many_shards_exceed_memory`. 0.5.0 has it too.
- **Symptom.** One bulk sets a field in 160 documents of 15 MB, on 24 shards of one indexer with 2,048 MB. The peak was 2,601 and 2,831 MB.
- **Cause.** Each shard holds the sources of its next record, and a request is never refused for its own memory. The rewritten documents are then buffered and built.
- **Attempts.** A budget for the sources that are read early gave 2,104 and 1,830 MB, with every update applied, and is kept. Taking the index's update lock before
  the other sources are read gave 1,644 and 1,998 MB. Two runs each show no gain, and it holds that lock over store reads, so it was dropped.
- **Partial fix.** Rewrites of over 4 MiB wait like a large batch, at 70% of the uncommitted limit instead of 125%. At most 96 MiB of such sources are read at once, and a logged record's are freed.
  The peak went from 1,924, 2,005, 1,955 and 2,232 MB to 1,685, 2,155, 1,773 and 1,875. The rest swings by hundreds of MB within a second, probably with builds and the allocator's free pages.
  The cost: large updates of different indexes queue for those 96 MiB, and get 429 sooner.
- **The rest is free pages.** With mimalloc's purge delay at 0 the peak was 1,374 and about 1,420 MB, but the bulk took 80 and 94 s instead of 35 to 53. The node releases free pages from 1,536 MB on, every 50 ms, and grows by up to 360 MB in between.
- **A further attempt,** in the commit "Discard the pages of large freed blocks near an indexer's memory limit", which the next one reverts. Above half of the limit, a freed block of 8 MiB or more returned its pages at once.
  On three cores of a machine with a load average of about 100, the peak went from 1,899, 1,767, 1,645 and 1,895 MB to 1,516, 1,493 and 1,650. The first two of those runs ended with 503, partly applied, and no earlier one did.
  The machine's load may explain that, but it was not ruled out, and the cost under the surge was not measured.
- **Tests.** `updates_of_large_documents_leave_memory_to_other_writes`, and `tests/reproductions/updates_of_many_shards_exceed_memory.py`, which still fails at times.
