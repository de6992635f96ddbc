# A log stream moves between two stores that refuse uploads (open)

- **Found by** an independent model's test of [the fix for one such store](bug-stream-stays-on-store-that-refuses-uploads.md).
- **Symptom.** Two of three stores refused uploads, the second 70 s after the first. In 2 of 7 runs, an indexer that was killed 25 s later was not replaced within 30 s. 0.3.0 has it too.
  If both fail at once, some shards refuse writes even before a kill, which was not traced.
- **Cause**, from the code: `start_replacement` avoids only the store of the lagging stripe, and the next replacement waits 60 s.
- **No fix was tried.** A writer would have to remember every store that has recently refused it.
- **Test.** `tests/reproductions/stream_moves_between_stores_that_refuse_uploads.py`, an expected failure.
