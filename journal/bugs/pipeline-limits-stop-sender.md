# Limits on pipelines refused a valid bulk for ever

- **Found by** an independent model's test of 0.5.0: `large_bulk_with_pipeline_always_gets_429`, `pipeline_step_limit_stops_syslog_ng`, `oversized_request_gets_429_on_idle_node`.
- **Symptom.** 429 for 39 MiB on an idle node, and 413 for a backlog of syslog-ng.
- **Cause.** Each job took a reservation that the request's earlier ones refused, and the limit on steps assumed a sender that splits its batch.
- **Fix.** One reservation, before any work, covers results as large as the documents. A document that needs more than the node has fails alone. For rsyslog and syslog-ng the limit on steps applies after 5 minutes.
- **Test.** `lifts_the_step_limit_for_a_sender_that_cannot_split` and `stores_a_bulk_above_the_memory_share` in `write_outcomes.rs`.
