# An update lost its value to a redaction whose condition was false

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** Under `remove note` with `ctx.level == 'debug'`, an update of `note` alone got 200 `noop`, although the stored `level` was `info`.
- **Cause.** A condition that read a field that `doc` lacks was true for `remove`, `set` and `gsub`, so that no redaction was skipped.
- **Fix.** Such a change refuses the update. The receiving node then reads the stored document and runs the pipelines again. The change is made if the
  condition is true for that document with the update merged into it. Otherwise the update gets 400.
- **Rejected, without a run.** Always 400 refuses the updates that 0.5.0 redacted rightly. Skipping the processor if the condition is false for the stored document
  leaks: `gsub` under `ctx.is_sensitive == true`, followed by a `remove` of `is_sensitive`, is false for every stored document.
- **The same cause,** found by a second test: an assumed `gsub` or `set` hid a secret from a redaction in the final pipeline, or in a `foreach`. Those updates now get 400 unless the condition holds.
  A `set` with `ignore_empty_value` whose input `doc` lacks kept the update's value. It is now skipped only if the stored document lacks that input too.
  A `grok` or `target_field` whose source `doc` lacks still keeps the update's value of its target, since users correct extracted fields that way.
- **Cost.** One get and a second run of the pipelines for each such update. Other writes do no more work.
- **Tests.** `redaction_changes_an_update_only_if_the_stored_document_confirms_its_condition` and `refuses_an_update_whose_redaction_is_not_confirmed`.

## Regression: a missing document

- **Found by** an independent model's test of that fix.
- **Symptom.** An update of a missing id got 400 instead of 404, and with an `upsert` it created nothing.
- **Cause.** No stored document could confirm the condition, although `doc` is then not applied.
- **Fix.** Without an `upsert` the item gets 404. With one, every assumed redaction runs on `doc`, as in 0.5.0, and the `upsert` is processed as a whole document.
- **Limit.** If a concurrent request creates the document after the read, that `doc` is applied with unconfirmed redactions.
- **Rejected, without a run.** Sending the `upsert` as a `create` gives 409 to concurrent upserts. Deferring an update behind an earlier item of its bulk needs one pass for each update of an id.
- **Test.** `refuses_an_update_whose_redaction_is_not_confirmed`.

## Regression: the second update of an id in a bulk

- **Found by** a later independent test: syslog-ng ignores item errors, and lost 500 of 500 second updates. 0.5.0 stored them.
- **Cause.** The get cannot see the earlier items of its own bulk, so such an update kept its 400.
- **Fix.** `predicted_documents.rs` applies those items to the stored document, after their pipelines and the router's checks.
  With real syslog-ng, 0 of 500 are lost. In 6,000 random items on 40 ids, 327 statuses differed from a sequential model before, and none with this fix and the [undone one](condition-reads-other-document-than-stored.md) for upserts.
- **Wrong at first.** No pipeline resolves the target of a `delete`, so deletes were not applied, and 80 statuses differed. Matching them by the target's name then missed a `delete` through an alias:
  in the audit, a later update lost a value to a condition on the deleted document (`update_after_delete_through_alias_loses_value.py`). Their targets are now resolved, which costs such a bulk one more read of the catalog.
- **Rejected, without a run.** Holding an update until the earlier items are written takes one log write for each update of an id. A 429 would stop syslog-ng for good.
- **Limits.** The router resolves a delete's alias again, so if it moves in between, an update can lose a value or get a wrong 404: in 88 of 1,191 bulks with a move every 0.5 s
  (`moved_alias_mispredicts_delete.py`). Sending the delete to the predicted index is untried. After a version condition that follows another write of its id,
  or an external version for a missing id, the document is unknown, and the update gets 400 as before.
- **Cost.** Each such update parses its document again. One bulk of 10,000 updates of a small document takes 160 to 200 ms of CPU (0.5.0: 70 ms), and 1,000 updates of 100 KB take
  210 to 240 ms (20 ms). 1,000 updates of 1 MB exceed the request's step limit and get 413. 0.5.0 stored them, and before this fix 999 got 400.
- **Test.** `confirms_a_redaction_after_the_earlier_items_of_its_bulk`.

## A concurrent update (open)

- **Found by** an independent model's test of the first fix.
- **Symptom.** A request that made the condition false between the read and the write had its value overwritten by the redaction: 54 of 100 ids, and 39 in 0.5.0.
- **Attempt** (00aac69c). An update that its pipelines changed was sent with `if_seq_no` of the read, and staged again after a conflict, up to three times. That gave 0 of 100, but still 52 with several items of an id in one bulk.
- **Why it was undone.** In an independent model's test, a repeated update ran after a later `delete` through an alias, so the document returned (`update_overtakes_delete_through_alias.py`).
  With the `cloud` profile, 160 updates of one id from 8 clients took 57 s instead of 17 to 19.
- **Test.** `concurrent_update_is_overwritten_by_redaction.py` is expected to fail.

Two writes that skip a conditional redaction have [their own entry](condition-reads-other-document-than-stored.md).
