# No indexer could join while the leader alone lacked one store

- **Found by** an independent model's test of the fixes for restored copies. 0.3.0 is not affected.
- **Cause.** A joining indexer needed the leader to find its write in every store, although a coordinator needs only the store of `meta/`.
- **Fix.** If the leader gives no answer, that of a running indexer decides, or else that of a standby. A standby whose own proof left out a store gives none.
- **Cost.** Such a start waits up to 10 s for the leader's answer first.
- **Not covered.** With no other indexer and no standby, nothing can tell the store from a copy, and the indexer waits.
- **Test.** `tests/reproductions/leader_cut_from_one_store_blocks_indexers.py`
