# Stale searches omitted the cached views of a silent owner

- **Found by** reviews of the guarantees, and an independent model's test of the core for the second wait.

| Symptom | Cause | Fix |
|---|---|---|
| A view was lost 16 to 32 minutes into an outage. | Views were cached by their start time, which moves, and only the last two were looked up. | One cached view per span, whatever its start time. |
| A search of 64 or more indexes omitted the owner's shards. | A cached set can lack buffered rows, so none was used. | Sets are cached with the condition of their check, and the owner says whether it omitted rows. For a query that the condition does not cover, the shard gets a second failure. |
| That search asked a searcher without the views. | With few indexes per shard, a partition is named after the owner, and a successor changes it. | The root remembers the partition of the last confirmed view, and stale searches keep it. |
| Without a cached view it waited 16 s. | The partition waited 8 s, and then the root. | They wait 6 and 2 s. |

- **Measured.** 100 indexes, with the store and one of two indexers down, one run each. Before, searches omitted 50 indexes and took 3 s, or 12 s for the last hour. Now they omit none and take 0.11 to 0.22 s. A node's first search takes 5 s, or 10 s if it also waits for the catalog.
- **Cost.** One flag per set view. A root looks up one more cache entry per shard of a small set.
- **Tests.** `cached_view_outlasts_a_long_outage_of_its_owner`, `stale_search_of_a_set_uses_the_cached_views_of_a_silent_owner` and `search_of_a_set_waits_once_for_a_shard_without_a_cached_view`.
