# Text that rsyslog does not escape lost batches, lines or a pipeline

- **Found by** an independent model's test of 0.5.0: `rsyslog_loses_batch_for_line_break`, `syslog_ng_fails_batch_for_line_break`, `rsyslog_unescaped_action_skips_pipeline`, `rsyslog_loses_single_text_line`, `rsyslog_loses_single_line_with_slash_in_index`, `repair_inserts_quotes_into_text`.
- **Symptom.** A line break in a document gave 400 for its batch. A backslash in a name skipped `pipelineName`. Without `bulkmode`, text and names with a slash got 400. `Brennan` was stored as `Bren"nan"`.
- **Cause.** Each of these was decided before the repair.
- **Fix.** A line that is no action continues the document. An unescaped action keeps its pipeline and id. The URL's name is repaired before routing. Numbers are quoted only if that makes the line JSON.
- **Regression.** The first fix ended a value only at rsyslog's own separators, so another spelling of `_id` became part of the index name (`unescaped_id_moves_line_to_another_index`).
- **Limit.** A document's line in the form of the daemon's own action [cannot be told from one](bulk-executes-document-as-action.md). The manual's templates escape line breaks.
- **Test.** `reads_what_rsyslog_does_not_escape` in `write_outcomes.rs`.
