# An idle indexer's log stream stays on a store that refuses uploads (open)

- **Found by** an independent model's test of [an earlier fix](bug-stream-stays-on-store-that-refuses-uploads.md).
- **Symptom.** One of two stores answers every PUT with 500. The catalog's idle owner is killed 25 or 80 s later, and creating an index gets 503 (4 of 5 runs). Writes to existing indexes continue.
- **Cause.** Only a failed upload reveals the fault, so an indexer without writes keeps its stream, which a successor cannot fence.
- **Fix.** None has been attempted.
- **Test.** `tests/reproductions/idle_catalog_owner_stays_on_store_that_refuses_uploads.py`, an expected failure that depends on timing.
