# An indexer released its shards to a stream that could not upload

- **Found by** an independent model's test of the idle indexer's log probes.
- **Symptom.** One log prefix refused uploads, and all did by the time the indexer started a new stream. Searches then got 503 until uploads worked. Nothing was lost.
- **Cause.** `hand_over_locally` released a shard before the new stream had confirmed its first slot, which the claim needs. Busy indexers had always done so; the probes took idle ones there too.
- **Fix.** It first waits for that slot, while the old ownership serves. A requested release ends the wait, so the move off a blocked stream, a reassignment and a drain are as before.
- **Cost.** The move off one failing prefix starts one upload later. That was not timed. Meanwhile the head names the old stream, so an indexer that dies while three or more prefixes fail leaves its shards down until the first
  recovers: over 90 s in an independent model's test, against 0.4 s after the others before (`crash_during_upload_outage_keeps_failed_log_prefix.py`). The fix stays, since the old gap of 29 s needed no crash.
- **Why the probes stay.** Without them, one refusing prefix and a crash leave the shards without reads and writes.
- **Test.** `shards_serve_views_until_the_replacement_stream_has_a_slot` in `dunlin-indexer`. It replaces a script of 90 s.
