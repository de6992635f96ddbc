# syslog-ng reordered the lines of each second

- **Found by** an independent model's test of the clients.
- **Symptom.** Lines that were 5 ms apart sorted as 0, 4, 2, 3, 1.
- **Cause.** `${ISODATE}` had whole seconds, and four workers sent alternate lines.
- **Fix.** One worker, with four times the batch, and times in microseconds.
- **Cost.** 200,000 short lines on the `cloud` store profile: 18,500 lines/s, from 20,300 (one run each, on a busy machine).
- **Test.** `syslog_ng_reorders_lines_within_second.py`.
