# The documented rsyslog configuration lost long lines in an outage

- **Found by** an independent model's test of the clients.
- **Symptom.** A node's 8 s outage lost 209 or 418 of 600 lines of 500 KB. Dunlin had not acknowledged them.
- **Cause.** A batch of 250 such lines exceeds omelasticsearch's `maxbytes` of 100 MiB, so `doAction` submits a part of it. Each loss was a multiple of that size, so a part that fails is evidently not repeated.
- **Fix.** The manual's batch is 48 lines, which stays below `maxbytes` at the largest line, also if escapes double it. 84 workers keep the same number of lines in flight.
- **Cost.** Up to 84 connections instead of 16, and five times the requests at full load. Throughput was not measured.
- **Test.** `rsyslog_loses_long_lines_in_node_restart.py`.
