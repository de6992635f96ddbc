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
  gets an item error beside the first. rsyslog sends no `update` or `delete`, and starts all its actions alike, so under `/_rsyslog` other lines continue the message.
- **Cost:** a real `delete` after an empty document gets 400, where Elasticsearch executes it. Refusing the whole request would lose the other lines of a shipper.
- **No fix is possible** for a message's line in the form of the daemon's own action: the request has the bytes of two messages (`rsyslog_line_break_starts_action.py`). The manual's templates escape line breaks.
- **Tests:** `pairs_actions_around_blank_and_unusual_lines` and `reads_what_rsyslog_does_not_escape`.

## Regression: real actions became a document's text

- **Found by** an independent model's test of that fix.
- **Symptom:** syslog-ng's `http()` with `update` actions stored 0 of 1,000 lines. A client with rsyslog's headers and spacing got `errors: false` for a bulk whose `delete` was stored as text.
- **Cause:** the fix assumed that both daemons send only `index` and `create`, and that those headers identify rsyslog. syslog-ng's body is the user's template, and any libcurl client can send the headers.
- **Fix:** both rules apply only under `/_rsyslog`.
- **Rejected:** keeping the rule under `/_syslog-ng` after an `index` action. A template that mixes actions sends the same bytes, and 0.5.0 executed them.
- **Cost:** as in 0.5.0, an action within an unescaped message is executed if it comes from syslog-ng, or from rsyslog without the prefix.
- **Test:** `reads_what_rsyslog_does_not_escape`. Its case of an `update` within a message moved from `/_syslog-ng` to `/_rsyslog`.
