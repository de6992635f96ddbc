# Moves overloaded their targets, and an overloaded indexer could not give shards away

- **Found by** four runs of `tenth`. In three, ejections alternated and moved 35 to 55 shards. In the fourth, bulks failed until 115 s after a lost zone had returned.
- **Symptom in the fourth.** A successor was ejected 6 s after its takeover, and shed six shards to survivors at about 75% CPU. One of those reached 13 shards and 2 GB of uncommitted writes, and refused bulks to the end. The two restarted indexers stayed nearly empty.

| Cause | Fix |
|---|---|
| A shed shard went to the lightest indexer, however busy. A first fix allowed 90% CPU, by one sample, but those indexers saturate at 75%. | The target must refuse nothing, and stay under 75% by its recent peak |
| A takeover's own backlog counted as slowness | Nothing is shed for 30 s after a failover |
| A congested owner uploads one commit at a time, so a moving shard's commit queued behind 12 others and never took under 3 s | It passes that queue, and gets 6 s while the node delays writes |
| An unfinished move held all balancing back for 30 s, and a formerly ejected target ended each step after one move | 8 s while every shard is served. Only that target is skipped. |
| Balancing took nothing from an ejected indexer | It does if that one is above 1.2 times the mean |
| The owner waited 3.5 s for a target that needed 12 s for 27 M ids, and writes waited for the rest | It waits 1 s more for each million ids, up to 30 s, and keeps committing |
| Timer lag ejected an indexer after 15 s, and 9 of 11 such episodes then ended within 7 s | It must last 23 s, which delays the relief from a lasting one by 8 s |
| An owner that refused writes still sent stored chunks at a quarter of its rate | A twentieth. This one has no test or measurement of its own. |

- **Wrong guesses.** Builds were not starved: built rows equalled written ones on every indexer. Nor did the search tier's changes between 5e830a66 and d467d0bc cause the refusals.
  With one indexer at 90,000 lines/s that was stopped for half of its time, 2,199 and 846 bulks failed before them, and 830 and 1,165 after.
- **Cost.** A slow indexer keeps its shards, and adds its latency, while the others are busy. A move of 30 M ids may start up to 30 s later.
- **Tests.** `timer_lag_ejects_an_indexer_only_if_it_outlasts_20_seconds`, `backlogged_indexer_sheds_only_to_indexers_with_capacity`, `successor_sheds_nothing_during_its_first_30_seconds`, `returned_indexers_are_filled_from_an_ejected_one_and_beside_unfinished_moves`
  and `moving_shard_does_not_queue_behind_the_commits_of_a_congested_owner`. The longer waits for a commit and for a target have none.
