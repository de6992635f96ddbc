# A delayed creation recreated a deleted index

Found by an independent model's test of 0.5.0 (`delayed_lookup_recreates_deleted_index`).

- **Symptom:** a write created its index through another searcher. After the index was deleted, the direct copy of the request created it again.
- **Cause:** a creation travelled as a read, without an id or a deadline.
- **Fix:** a batch of creations is a change with an id, which the catalog decides once. See `../change-deadlines.md`.
- **Test:** the simulator's `late-changes-expire`, and its rule `repeated-creation`.
