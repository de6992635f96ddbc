# A bulk of updates omitted every `_source`

Found by an independent model's test of the guards.

- **Symptom:** 300 updates of a 1 MB document with `_source=n` returned no `get` and no error.
- **Cause:** one message read the whole document for each item. It exceeded the limit of a message, and the error was discarded.
- **Fix:** each document is read once, in bounded batches, and only its filtered form is kept, within the memory budget. A failed read is reported in `get.error`.
- **Cost:** a large bulk takes several rounds of reads.
- **Test:** tests/reproductions/bulk_update_omits_source.py
