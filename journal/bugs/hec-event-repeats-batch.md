# One bad HEC event or Loki stream made senders repeat the stored lines

- **Found by** an independent model's test of 0.5.0: `hec_empty_event_repeats_syslog_ng_batch`, `partly_stored_batch_gets_retried_status`.
- **Symptom.** syslog-ng stored 1,980 copies of 99 lines in 20 s, and sent no later line.
- **Cause.** The valid lines were stored, and the response was a 400 or a 403 that these senders retry.
- **Fix.** HEC's invalid events are repaired, and a partly stored Loki push always gets 400. See [the design](../write-outcomes.md).
- **Test.** `gives_each_cause_its_outcome` in `write_outcomes.rs`.
