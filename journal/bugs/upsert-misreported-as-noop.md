# An upsert that changed its document was reported as a noop

Found by an independent model's test of the write path.

- **Symptom:** of two `doc_as_upsert` updates of one large document in a bulk, the second was stored but answered `noop`.
- **Cause:** in an attempt that still lacked the stored document, the first upsert counted as a creation. Merging the second into that replaced its cached
  result, and the next attempt merged it again into a source that already had it.
- **Fix:** an attempt that is void merges nothing.
- **Test:** tests/reproductions/upsert_misreported_as_noop.py
