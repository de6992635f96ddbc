# One bulk of updates on many shards takes an indexer past its limit (open)

- **Found by** an independent model's test of the memory fixes: `updates_of_many_shards_exceed_memory`. 0.5.0 has it too.
- **Symptom.** One bulk sets a field in 160 documents of 15 MB, on 24 shards of one indexer with 2,048 MB. The peak was 2,601 and 2,831 MB.
- **Cause.** Each shard holds the sources of its next record, and a request is never refused for its own memory. The rewritten documents are then buffered and built.
- **Attempts.** A budget for the sources that are read early gave 2,104 and 1,830 MB, with every update applied, and is kept. Taking the index's update lock before
  the other sources are read gave 1,644 and 1,998 MB. Two runs each show no gain, and it holds that lock over store reads, so it was dropped.
- **Partial fix.** Rewrites of over 4 MiB wait like a large batch, at 70% of the uncommitted limit instead of 125%. At most 96 MiB of such sources are read at once, and a logged record's are freed.
  The peak went from 1,924, 2,005, 1,955 and 2,232 MB to 1,685, 2,155, 1,773 and 1,875. The rest swings by hundreds of MB within a second, probably with builds and the allocator's free pages.
  The cost: large updates of different indexes queue for those 96 MiB, and get 429 sooner.
- **Tests.** `updates_of_large_documents_leave_memory_to_other_writes`, and `tests/reproductions/updates_of_many_shards_exceed_memory.py`, which still fails at times.
