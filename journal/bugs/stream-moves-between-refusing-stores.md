# A log stream moves between two stores that refuse uploads

- **Found by** an independent model's test of [the fix for one such store](stream-stays-on-store-that-refuses-uploads.md).
- **Symptom.** Two of three stores refused uploads, the second 70 s after the first. In 2 of 7 runs, an indexer that was killed 25 s later was not replaced within 30 s. 0.3.0 has it too.
- **Cause.** `start_replacement` avoided only the store of the lagging stripe, and the next replacement waited 60 s.
- **Fix.** A replacement avoids every store that its predecessors have left, or as many of the latest as leave two prefixes. A store's first failure does not wait for the 60 s, which adds at most one move per store.
- **A second cause** failed the script in 1 of 10 runs of 0.4.0. The old stream's last commit chose failing data prefixes twice, at 8 to 15 s each, since no prefix was avoided once over half had failed. A commit now prefers names without a recent failure, however many prefixes have one.
- **Cost.** Those stores are remembered until the indexer restarts or is fenced, so its later streams tend to use that of `meta/`.
- **A later bug.** If both failed at once, [some shards refused writes](two-stores-refuse-uploads-at-once.md) even before a kill.
- **Tests.** `stream_moves_between_stores_that_refuse_uploads.py`, and `replacement_avoids_every_store_that_has_failed` in `dunlin-log`.
