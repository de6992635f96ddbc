# An indexer released its shards to a stream that could not upload

- **Found by** an independent model's test of the idle indexer's log probes. It is open.
- **Symptom.** One log prefix refuses uploads, and all do by the time the indexer starts a new stream. Searches then get 503 until uploads work. Nothing is lost.
- **Cause.** `own_shard` releases a shard before the new stream has confirmed its first slot. Busy indexers have always done so; the probes now take idle ones there too.
- **Not tried.** Awaiting `confirm_first_slot` first should keep the reads. It changes every move off a blocked stream, and there was no time to test that independently.
- **Why the probes stay.** Without them, one refusing prefix and a crash leave the shards without reads and writes. This needs every prefix to fail, in a certain order.
- **Test.** `idle_indexer_releases_shards_to_failing_stream.py`, expected to fail.
