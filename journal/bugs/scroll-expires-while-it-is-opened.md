# A scroll expired while it was opened

- **Found by** an independent model's test of recorded histories.
- **Symptom.** With a keep-alive of 10 s and a 14 s stall of the store, a scroll's first request got 404, and `_pit` returned an id that had already expired.
- **Cause.** Nothing extended the snapshot while its record was written to the catalog. Only a later page's read of that record did.
- **Fix.** Both catalog calls run under `extend_snapshot_during`. A scroll makes no other catalog call between two searches.
- **Cost**, by design: one empty search for each 250 ms that the write takes.
- **Test.** `tests/reproductions/scroll_expires_while_it_is_opened.py`.
