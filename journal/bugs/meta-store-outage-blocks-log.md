# An outage of the store of `meta/` stopped the log in other stores

- **Found by** an independent model's test of the fix for restores, which had caused it.
- **Symptom.** With several store URLs, writes and searches failed from 6 to 42 s after the store of `meta/` had stopped, although the log's stores answered.
- **Cause.** A failed connection to any store, over 300 ms after the last response of any, made an indexer hold all requests until it had read the leader record.
- **Fix.** A failed connection holds only the requests to that store. A pause, or 2 s without a response from any store, still holds all.
- **Not covered.** If such a pause or stall occurs during the outage of `meta/`, the indexer waits for its end, since it cannot rule out a restore.
- **Test.** `tests/reproductions/meta_store_outage_blocks_log.py`.
