# A write that got 401 replaced a later one

Found by an independent model's test of 0.5.0 (`invalidated_write_replaces_later_write`).

- **Symptom:** a key was invalidated while its write waited on a failed link. The write got 401, and its batch later replaced acknowledged versions.
- **Cause:** the handler dropped the write and answered, while the batch's deadline was still ahead.
- **Fix:** every response waits for the deadlines of the changes that its handler dropped. See `../change-deadlines.md`.
- **Test:** the simulator's `late-changes-expire`, and its rule `dropped-change`.
