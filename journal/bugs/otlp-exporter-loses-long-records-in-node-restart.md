# The OpenTelemetry exporter lost batches of long records

- **Found by** an independent model's test of the clients.
- **Symptom.** After a node's 8 s restart, 288 of 800 records of 45 KB were stored.
- **Cause.** A full batch of 512 exceeded the 20 MiB limit, and the exporter drops a batch after a 413.
- **Fix.** The manual's exporter halves a batch until it fits.
- **Rejected.** A `max_export_batch_size` that is safe for records of 1 MiB. Requests are sequential, so by calculation it allows about 100 records/s.
- **Cost.** Each batch is encoded twice. 20,000 short records on the `cloud` store profile: 2,600 a second, from 2,400 (one run each, on a busy machine).
- **Test.** `otlp_exporter_loses_long_records_in_node_restart.py`.
