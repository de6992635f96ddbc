# With a pipeline that sets `_id`, a retry of HEC or Loki got 409 for ever

- **Found by** an independent model's test of 0.5.0: `hec_retry_with_pipeline_id_stops_syslog_ng`.
- **Symptom.** After one lost response, syslog-ng sent no later line.
- **Cause.** A conflict counted as a line that was not stored.
- **Fix.** It counts as stored.
- **Test.** `gives_each_cause_its_outcome` in `write_outcomes.rs`.
