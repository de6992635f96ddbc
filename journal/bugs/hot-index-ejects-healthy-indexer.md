# A new hot index got its healthy owner ejected

- **Found by** `no_shard_moves_while_indexers_are_all_healthy_or_all_slow`, after new background tasks for points in time changed the simulator's schedule.
- **Symptom.** A healthy indexer was ejected for a refused fraction of 6.6%, and shed a shard 7.2 s into the load. Seeds 1 to 7 moved none.
- **Cause.** The largest index starts on one shard, and is refused for about 5 s until it has more. Five outlying samples confirm an ejection.
- **Fix.** Refusals alone make an outlier only from the fourth such sample in 8 s, so they eject after 8 s.
- **Cost**, by design: an indexer whose only symptom is refusals is ejected 3 s later.
- **Test.** That one, unchanged, and `ejects_for_refusals_alone_only_after_eight_samples` in `dunlin-cluster`.
