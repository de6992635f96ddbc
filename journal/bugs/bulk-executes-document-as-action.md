# A bulk ran a document as an action

Found by an independent model's test of the fixes of the write path. A fix had caused it, and it was never released.

- **Symptom:** after a blank line, the document `{"delete":{"_id":"1"},"message":"..."}` deleted document 1.
- **Cause:** two fixes combined: an action may have further members, and a line after a blank one may be an action.
- **Fix:** after a blank line only a line with one member is an action, and a line with further members must have valid options.
- **Test:** tests/reproductions/bulk_executes_document_as_action.py

## A document with one member

- **Symptom:** `{"delete":{"_id":"1"}}` after a blank line still deleted document 1, and so did that line within a message that rsyslog had not escaped.
- **Cause:** an empty document before an action has the same bytes as a blank line before such a document. A repairing policy took every valid action for one.
- **Fix:** the next line decides. If it is no action, it is the line's own document. Otherwise a line with invalid options that names no index or id is the document, and any other
  gets an item error beside the first. rsyslog and syslog-ng send no `update` or `delete`, and rsyslog starts all its actions alike, so other lines continue the message.
- **Cost:** a real `delete` after an empty document gets 400, where Elasticsearch executes it. Refusing the whole request would lose the other lines of a shipper.
- **No fix is possible** for a message's line in the form of the daemon's own action: the request has the bytes of two messages (`rsyslog_line_break_starts_action.py`). The manual's templates escape line breaks.
- **Tests:** `pairs_actions_around_blank_and_unusual_lines` and `reads_what_rsyslog_does_not_escape`.
