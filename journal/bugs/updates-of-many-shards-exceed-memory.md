# One bulk of updates on many shards takes an indexer past its limit (open)

- **Found by** an independent model's test of the memory fixes: `updates_of_many_shards_exceed_memory`. 0.5.0 has it too.
- **Symptom.** One bulk sets a field in 160 documents of 15 MB, on 24 shards of one indexer with 2,048 MB. The peak was 2,601 and 2,831 MB.
- **Cause.** Each shard holds the sources of its next record, and a request is never refused for its own memory. The rewritten documents are then buffered and built.
- **Attempts.** A budget for the sources that are read early gave 2,104 and 1,830 MB, with every update applied, and is kept. Taking the index's update lock before
  the other sources are read gave 1,644 and 1,998 MB. Two runs each show no gain, and it holds that lock over store reads, so it was dropped.
- **Test.** `tests/reproductions/updates_of_many_shards_exceed_memory.py`.
