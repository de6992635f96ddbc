# OTLP exporters got statuses after which they drop a batch

- **Found by** an independent model's test of 0.5.0: `damaged_object_drops_otlp_http_batch`, `pipeline_failure_fails_whole_otlp_request`.
- **Symptom.** 500 while a segment was damaged, and 400 if a pipeline refused every record.
- **Cause.** HTTP lacked gRPC's case for `Corrupt`, and only `InvalidDocument` counted as the error of a record.
- **Fix.** 503, and `partial_success`.
- **Test.** `gives_each_cause_its_outcome` in `write_outcomes.rs`, and `damaged_object_gives_a_status_that_exporters_retry`.
