# An update lost its value to a redaction whose condition was false

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** Under `remove note` with `ctx.level == 'debug'`, an update of `note` alone got 200 `noop`, although the stored `level` was `info`.
- **Cause.** A condition that read a field that `doc` lacks was true for `remove`, `set` and `gsub`, so that no redaction was skipped.
- **Fix.** Such a change refuses the update. The receiving node then reads the stored document and runs the pipelines again. The change is made if the
  condition is true for that document with the update merged into it. Otherwise the update gets 400.
- **Rejected, without a run.** Always 400 refuses the updates that 0.5.0 redacted rightly. Skipping the processor if the condition is false for the stored document
  leaks: `gsub` under `ctx.is_sensitive == true`, followed by a `remove` of `is_sensitive`, is false for every stored document.
- **Limit.** The read is not atomic with the write. A concurrent request that makes the condition false in between does not prevent the redaction, as if it had come second.
  An earlier item of the same bulk for that document gives 400.
- **The same cause,** found by a second test: an assumed `gsub` or `set` hid a secret from a redaction in the final pipeline, or in a `foreach`. Those updates now get 400 unless the condition holds.
  A `set` with `ignore_empty_value` whose input `doc` lacks kept the update's value. It is now skipped only if the stored document lacks that input too.
  A `grok` or `target_field` whose source `doc` lacks still keeps the update's value of its target, since users correct extracted fields that way.
- **Cost.** One get and a second run of the pipelines for each such update. Other writes do no more work.
- **Tests.** `redaction_changes_an_update_only_if_the_stored_document_confirms_its_condition` and `refuses_an_update_whose_redaction_is_not_confirmed`.
