# Takeovers caused more takeovers

- **Found by** the preload at the full size: the leader removed silent indexers 31 times in 3 minutes, while hosts took up to 72% of some machines' CPU.
- **Causes.** An indexer that stalls for 1.2 s was removed, although it returns about as early as its successors serve. Those then loaded millions of ids, and were removed in turn.
  A full id filter was rebuilt under its shard's lock, for which every I/O thread soon waits, and the heartbeats with them. That takes 7 ns for each id, so 0.3 s for 44 M.
- **Fix.** A full filter takes further ids with more false positives, and is rebuilt on the pool. For a minute after an indexer that was busy or taking over has returned from its removal, such indexers get 10 s.
  While three indexers in turn have resumed from stalls of 1.2 to 4 s within a minute, every indexer gets 4 s. [Standbys](../failover-with-ids.md) remove most of the loading.
- **Measured.** Five indexers on four shared cores took a preload, while a random one was stopped for 0.5 to 3 s about every 4 s. In one run of 60 s each, there were 6 removals and 43 takeovers before,
  6 and 49 with only the first rule, since no indexer counted as busy, and 3 and 27 with both. Ingest was 297,000, 302,000 and 279,000 lines/s: every bulk waits for the stopped indexer in any case.
- **Cost.** After such evidence, a real pause takes 3 to 9 s longer to detect. A process that has exited is still removed at once.
- **Not changed.** All heads are under `meta/`, and so in one of several stores. Moving them changes the bucket's format, and 480 heads are far below one S3 prefix's limit.
- **Tests.** `indexers_that_stall_in_turn_keep_their_shards_from_the_fourth_stall_on`, `return_of_a_busy_indexer_raises_the_timeout_of_its_successors_for_a_minute` and `large_id_filter_is_rebuilt_on_the_pool_and_misses_no_id_meanwhile`.
