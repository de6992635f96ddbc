# A new cluster of 60 indexers served its shards only after 23 s

- **Found by** the three 60-indexer tests in `dunlin-sim`'s `load.rs`, before any release.
- **Cause.** In a bucket without claim markers, each new shard reads the highest slot of every stream, in series. Once every stream got a first slot before its first claim, those were 60.
- **Fix.** 32 streams are read at a time. The number of requests is unchanged.
- **Test.** Those three, unchanged.
