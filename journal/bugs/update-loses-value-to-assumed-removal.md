# An update lost its value to a redaction whose condition was false

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** Under `remove note` with `ctx.level == 'debug'`, an update of `note` alone got 200 `noop`, although the stored `level` was `info`.
- **Cause.** A condition that read a field that `doc` lacks was true for `remove`, `set` and `gsub`, so that no redaction was skipped.
- **Fix.** Such a change refuses the update. The receiving node then reads the stored document and runs the pipelines again. The change is made if the
  condition is true for that document with the update merged into it. Otherwise the update gets 400.
- **Rejected, without a run.** Always 400 refuses the updates that 0.5.0 redacted rightly. Skipping the processor if the condition is false for the stored document
  leaks: `gsub` under `ctx.is_sensitive == true`, followed by a `remove` of `is_sensitive`, is false for every stored document.
- **Limit.** The read is not atomic with the write. A concurrent request that makes the condition false in between does not prevent the redaction, which can overwrite its value.
  Neither order of the two gives that result (`concurrent_update_is_overwritten_by_redaction.py`: 54 of 100 ids, and 39 in 0.5.0). A fix needs `if_seq_no` of the read, and a new run after a conflict. It was not tried.
  An earlier item of the same bulk for that document gives 400.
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
- **Rejected, without a run.** Sending the `upsert` as a `create` gives 409 to concurrent upserts. Deferring an update behind an earlier item of its bulk needs one pass for each update of an id, so it still gets 400.
- **Test.** `refuses_an_update_whose_redaction_is_not_confirmed`.

## Open: two writes skip a conditional redaction

Found by an independent model's test of clients. No fix was tried.

| Script | Cause | What a fix needs |
|---|---|---|
| `doc_as_upsert_skips_conditional_redaction` | `doc` is processed as a new document, in which the condition's field is null. | A get for each such update whose condition reads a missing field. Some updates that 0.5.0 accepts would get 400. |
| `repeated_key_skips_conditional_redaction` | The values of a repeated key are an array, which equals no string. | Another meaning of conditions on such lines, which also decide `drop`. |
- **Open regression,** found by a later independent test: syslog-ng ignores the 400 of a second update of an id in one bulk, and lost 500 of 500 (`syslog_ng_loses_second_update_of_batch.py`).
  The fix stays, since the old bug stored secrets and lost values with a 200. Not tried: holding such an update, and all later items of its id, until the earlier ones are written. A 429 would stop syslog-ng for good.
