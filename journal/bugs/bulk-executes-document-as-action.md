# A bulk ran a document as an action

Found by an independent model's test of the fixes of the write path. A fix had caused it, and it was never released.

- **Symptom:** after a blank line, the document `{"delete":{"_id":"1"},"message":"..."}` deleted document 1.
- **Cause:** two fixes combined: an action may have further members, and a line after a blank one may be an action.
- **Fix:** after a blank line only a line with one member is an action, and a line with further members must have valid options.
- **Test:** tests/reproductions/bulk_executes_document_as_action.py
