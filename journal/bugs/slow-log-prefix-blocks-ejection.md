# A slow log prefix stopped the shards of an indexer that was ejected as slow (open)

- **Found by** [the audit of 0.6.0](../final-audit.md), as a shard that failed 3,660 requests in 33 s. 0.5.0 has it too.
- **Cause.** `is_release_expected` is false for an ejected owner, so its successor seals the stream at once. That ends the owner's move to a new stream, and the takeover waits for the slow prefix.
- **Not tried.** The successor could wait for a release before it seals, at the cost of a later takeover from every slow indexer. It was found after the last change of the nodes' code.
- **Test.** `slow_log_prefix_blocks_ejection_of_slow_indexer.py`, expected to fail.
