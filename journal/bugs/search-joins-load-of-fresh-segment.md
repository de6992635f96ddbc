# A search of a committed segment joined a load that only its owner could complete

- **Found by** an independent test, as one 503 of `_delete_by_query` during a shard move: "its owner no longer has it". That run was not repeated.
- **Cause.** Concurrent reads of a chunk share one load, whose key omitted whether the segment was fresh. A fresh load never asks the store, so it failed a read whose view already had the commit.
- **Fix.** The key has that flag.
- **Cost.** A chunk can be loaded twice at the moment of its commit.
- **Test.** `search_of_a_committed_segment_joins_no_load_that_only_its_owner_can_complete` in `dunlin-searcher`.
