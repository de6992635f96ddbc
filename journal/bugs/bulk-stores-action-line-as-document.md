# A bulk stored an action line as a document

Found by an independent model's test of the clients.

- **Symptom:** after an empty document line, the next action was stored as the document, with `errors: false`.
- **Cause:** blank lines were removed before actions were paired with documents.
- **Fix:** after a blank line, a line that has the form of an action is one, and the item before it fails, as in Elasticsearch. Any other line is still
  the document, so files with blank lines between all lines load as before.
- **Test:** tests/reproductions/bulk_stores_action_line_as_document.py, and `pairs_actions_around_blank_and_unusual_lines`.
