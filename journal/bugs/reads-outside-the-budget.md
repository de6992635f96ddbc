# Reads that no budget counted

- **Found by** `test_concurrent_limits.py`, and by a model's review of 0.5.0 for the directories.
- **Symptom.** 400 updates of one stored 10 MB document took an indexer to 2,760 MB. 400 searches through an alias of 20,000 terms took a searcher with a limit of 768 MB to 1,175.
- **Cause.** Nothing reserved the sources that updates read, parsed alias filters, the chunks of id directories (64 MiB per search), the body that a running async search keeps,
  or decompressed bodies while they waited for their budget.
- **Fix.** The first four are reserved. Waiting decompressed bodies may total 100 MiB, and others are refused at once. The two runs then peaked at 827 and 281 MB.
- **A regression,** found by a model's test of this fix: a filter was parsed and charged for each index, so an alias of 2,000 indexes got 400. Equal filters are now parsed once.
- **A second one:** the sources of all shards' updates counted against the merges of the same bulk, so valid updates got 400. Sources now have a budget of their own, and those that
  do not fit are read for the record that needs them. `test_updates_of_several_shards_exceed_the_share_together` shows it.
- **Tests.** The cases `update` and `search_alias` of that test, and `test_indexes_share_the_filter_of_their_alias`. The other three were not reproduced, and have no test.
