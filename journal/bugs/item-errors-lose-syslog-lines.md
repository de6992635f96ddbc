# syslog-ng got 200 and lost its lines for item errors without a repair

- **Found by** an independent model's test of 0.5.0: `syslog_ng_loses_lines_with_other_item_errors`, `renamed_line_without_pipeline_repeats_batch`.
- **Symptom.** 0 of 10 lines for an alias without a write index, at `max_indexes`, and if the mapping refused the repaired document. A renamed line's missing pipeline repeated the other lines every 30 s.
- **Cause.** Repairs ran after the valid lines were stored, so their errors could not refuse the request.
- **Fix.** The batch is withheld until every line has a final form, and otherwise gets 429. A repaired document has three forms, and a long one is split.
- **Test.** `gives_each_cause_its_outcome` and `stores_a_line_that_a_mapping_or_the_size_limit_refuses` in `write_outcomes.rs`.
