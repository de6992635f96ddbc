# rsyslog discarded lines when its queue was full

Found by an independent model's test of the clients.

- **Symptom:** in a 20 s store outage, 9 or 10 of 110,000 lines never arrived.
- **Cause:** the manual's configuration left `queue.timeoutEnqueue` at 2 s, after which rsyslog discards a line.
- **Fix:** it is a day.
- **Failed:** `-1`, which lost 10,000 lines in the tester's run.
- **Test:** tests/reproductions/rsyslog_discards_lines_when_queue_fills.py
